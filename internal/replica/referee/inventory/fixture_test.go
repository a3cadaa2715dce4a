package inventory_test

import (
	"crypto"
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// propagationTime is enough for a committed record to reach the operators' disks.
const propagationTime = 100 * time.Millisecond

// fixture acts as the administrators and the first tenant of a cluster.
type fixture struct {
	*refereetest.Cluster
	tenant string
}

func startFixture(t *testing.T, options refereetest.Options) fixture {
	c := refereetest.StartCluster(t, options)
	return fixture{c, c.Genesis.Tenants[0].Name}
}

func deriveSigner(name string) crypto.Signer { return protocoltest.NewKey(name).GetSigner() }

func (f fixture) commitWith(submit func(record.Body, func(uint64, error)), body record.Body) {
	f.Helper()
	isFinished := false
	submit(body, func(_ uint64, err error) {
		f.RequireSuccess(err)
		isFinished = true
	})
	f.WaitUntil("the record is committed", 5*time.Second, func() bool { return isFinished })
	f.Loop.Advance(propagationTime)
}

// commitAction signs as the current administrators. The action has expired by the time of any recovery.
func (f fixture) commitAction(action record.Action) {
	f.Helper()
	signed := &record.SignedAction{Expiry: record.NewTimestamp(f.ReadWallClock().Add(time.Second)), Action: action}
	signed.Approvals = ledgertest.SignAsCurrentQuorum(f.Leader.GetView().GetAuthority(),
		signed.ComputeDigest(f.Genesis.ClusterID))
	f.commitWith(f.Leader.SubmitAdminAction, signed)
}

func (f fixture) commitTenantRecord(body record.Body) {
	f.Helper()
	f.commitWith(f.Leader.SubmitTenantRecord, body)
}

func (f fixture) admitOperator(name string) {
	f.commitWith(f.Leader.SubmitAdminAction, &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, name, name)})
	f.StartOperator(name)
	f.Loop.Advance(5 * time.Second)
}

func (f fixture) createKey(vaultID string) (publicKey []byte) {
	f.Helper()
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, vaultID), 10*time.Second))
	f.Loop.Advance(2 * time.Second)
	return f.GetKey(f.Leader, vaultID).Record.PublicKey
}

func (f fixture) enrollKey(name string) *record.Enroll {
	enroll := ledgertest.NewEnroll(f.Leader.GetView(), f.tenant, deriveSigner(f.tenant), deriveSigner(name), nil)
	f.commitTenantRecord(enroll)
	return enroll
}

func (f fixture) requestClosing(publicKey []byte, isReopening bool) {
	f.commitTenantRecord(ledgertest.NewClosingRequest(f.Leader.GetView(), publicKey, f.tenant, isReopening,
		f.ReadWallClock().Add(time.Minute)))
}

func (f fixture) getVaultState(vaultID string) ledger.VaultState {
	return protocoltest.Require(f.Leader.GetView().FindVault(f.GetOwner(vaultID))).Closing.State
}

// signMessage returns the result of a request that the spending key with keyName authorizes.
func (f fixture) signMessage(publicKey []byte, keyName string) (result error) {
	text := []byte("transfer")
	authorization := ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner(keyName), protocol.Authorization{
		Purpose: protocol.PurposeSign, PublicKey: publicKey, RequestID: [16]byte{byte(f.Leader.GetView().Size)},
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, text),
		Expiry:        uint64(f.ReadWallClock().Add(time.Minute).UnixMilli())})
	isFinished := false
	f.Leader.SignMessage(&signingservice.SignRequest{Message: text,
		Record: protocoltest.Require(f.Leader.GetView().PlanSpendingRequest(f.tenant, authorization)),
		Done:   func(_ signingservice.Signature, err error) { isFinished, result = true, err }})
	f.WaitUntil("the signature request finishes", time.Minute, func() bool { return isFinished })
	return result
}

// countAuthorizedExports counts the operators that let a share of publicKey leave their daemon.
func (f fixture) countAuthorizedExports(publicKey []byte) (shareCount int) {
	finishedCount := 0
	for _, n := range f.Operators {
		n.ExportAuthorizedShare(publicKey, nil, func(_ *operator.Share, err error) {
			finishedCount++
			if err == nil {
				shareCount++
			}
		})
	}
	f.WaitUntil("every export finishes", time.Minute, func() bool { return finishedCount == len(f.Operators) })
	return shareCount
}

// countServingReplicas counts those that pass a read barrier within a second.
func (f fixture) countServingReplicas() (servingCount int) {
	for _, n := range f.Replicas {
		n.RequestReadBarrier(func(err error) {
			if err == nil {
				servingCount++
			}
		})
	}
	f.Loop.Advance(time.Second)
	return servingCount
}

// authorizeRecovery sends replicas the recovery that the administrators of authority sign for the first one's ledger.
func (f fixture) authorizeRecovery(authority *protocol.Authority, replicas ...*referee.Node) {
	recovery, authorization := refereetest.SignRecovery(authority, f.Replicas[0].GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	for _, n := range replicas {
		f.RequireSuccess(n.Recover(recovery, authorization))
	}
}

func (f fixture) requireRevokedAuditor(name string) {
	f.Helper()
	for index, n := range f.Replicas {
		view := n.GetView()
		addition := ledgertest.SignCurrentAction(view.GetAuthority(), &record.AddAuditor{Party: ledgertest.NewParty(name)})
		// The name of a revoked auditor cannot be added again.
		if err := view.CheckCommand(ledger.NewCommand(f.ReadWallClock(), addition)); !errors.Is(err, ledger.ErrDuplicate) {
			f.Fatalf("adding auditor %s at replica %d yields %v, expected it to be revoked", name, index, err)
		}
	}
}

// loseRevocation restores a backup in which the auditor "former" is not revoked yet.
func (f fixture) loseRevocation() {
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup := f.TakeBackup()
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.RestoreBackup(backup)
}

// setWallClockOffset moves all clocks, and waits for new samples, before which the leader distrusts its own clock.
func (f fixture) setWallClockOffset(offset time.Duration) {
	f.WallClockOffset = offset
	f.Loop.Advance(2 * time.Second)
}
