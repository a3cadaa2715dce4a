package restorer_test

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) retireMember(member record.EpochID) {
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[member.Operator].Name})
}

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

func (f fixture) getVaultState(vaultID string) state.VaultState {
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
	authorization := refereetest.SignRecovery(authority, f.Replicas[0].GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	for _, n := range replicas {
		f.RequireSuccess(n.Recover(authorization))
	}
}

// createUndeliveredKey returns an acknowledged key whose outcome reaches no operator. With isDisputed, the last
// operator is absent from its session.
func createUndeliveredKey(c *refereetest.Cluster, start func() *refereetest.Call, isDisputed bool) []byte {
	absent, before := c.Genesis.Operators[len(c.Operators)-1].SigningKey, c.Leader.GetView().Counters
	c.Intercept = func(m *refereetest.Message) {
		counters := c.Leader.GetView().Counters
		isCommitted := counters.Keys+counters.Reshares > before.Keys+before.Reshares
		m.IsDropped = isDisputed && m.To == absent || isCommitted && !protocol.ContainsParty(c.Genesis.Referees, m.To)
	}
	c.RequireSuccess(c.WaitForCall(start(), 10*time.Second))
	c.Intercept = nil
	return c.GetKey(c.Leader, "late").Record.PublicKey
}

const redrawClosingDelay = 35 * time.Second

// redrawKey returns the operators of the new committee.
func (f fixture) redrawKey(vaultID string) map[protocol.OperatorID]bool {
	f.Helper()
	key, tenant := f.GetKey(f.Leader, vaultID), f.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: key.Record.PublicKey, TenantKey: tenant.Key,
		Generation: key.Session.Generation}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(f.Genesis.ClusterID))
	f.commitTenantRecord(request)
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, key.Session.Generation), 10*time.Second))
	members := make(map[protocol.OperatorID]bool)
	for _, member := range f.GetKey(f.Leader, vaultID).Session.Members {
		members[member.Operator] = true
	}
	return members
}

// loseRedraw restores a key whose lost committee has an operator that only an earlier committee of the ledger has.
func loseRedraw(t *testing.T) (f fixture, publicKey []byte, lostGeneration uint32) {
	f = startFixture(t, refereetest.Options{OperatorCount: 7,
		Settings: machine.Settings{ClosingDelay: redrawClosingDelay}})
	publicKey = f.createKey("vault")
	var recorded map[protocol.OperatorID]bool
	for everMembers := make(map[protocol.OperatorID]bool); len(everMembers) < len(f.Operators); {
		recorded = f.redrawKey("vault")
		for id := range recorded {
			everMembers[id] = true
		}
	}
	backup := f.TakeBackup()
	for hasFormerMember := false; !hasFormerMember; {
		for id := range f.redrawKey("vault") {
			hasFormerMember = hasFormerMember || !recorded[id]
		}
	}
	lostGeneration = f.GetKey(f.Leader, "vault").Session.Generation
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
	return f, publicKey, lostGeneration
}

func (f fixture) exportAllGenerations(publicKey []byte) (shares []*operator.Share) {
	for _, share := range f.ExportShares(publicKey) {
		shares = append(append(shares, share), share.OtherGenerations...)
	}
	return shares
}

func (f fixture) countUnconfirmedShares(id protocol.OperatorID, publicKey []byte) (shareCount int) {
	isFinished := false
	f.Operators[id].ExportShare(publicKey, func(share *operator.Share, _ error) {
		if isFinished = true; share != nil && share.IsUnconfirmed {
			shareCount++
		}
		if share != nil {
			shareCount += len(share.OtherGenerations)
		}
	})
	f.WaitUntil("the export finishes", time.Minute, func() bool { return isFinished })
	return shareCount
}

// loseHolderReplacements restores a key whose lost reshares replaced two of its four holders, at a threshold of three.
func (f fixture) loseHolderReplacements() (publicKey []byte, lostGeneration uint32) {
	f.enrollKey("spending")
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	for _, holder := range f.Genesis.Operators[:2] {
		f.admitOperator("successor-of-" + holder.Name)
		f.commitAction(&record.Retire{Operator: holder.Name, Immediate: true})
		f.Loop.Advance(time.Minute)
	}
	f.RequireSuccess(f.signMessage(publicKey, "spending"))
	lostGeneration = f.GetKey(f.Leader, "vault").Session.Generation
	f.RestoreBackup(backup)
	f.RequireEqual("the latest lost generation", int(lostGeneration), 2)
	f.AcceptLoss()
	return publicKey, lostGeneration
}

// createKeyDuringBackup returns a backup with the opening of an acknowledged key whose outcome reaches no operator.
func createKeyDuringBackup(c *refereetest.Cluster) (backup, publicKey []byte) {
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.AcknowledgementSubmission](m) {
			m.Delay = 100 * time.Millisecond
		}
	}
	call := c.StartCreate(c.Leader, "late")
	c.WaitUntil("the session opens", time.Second, func() bool { return c.Leader.GetView().Counters.OpenSessions == 1 })
	backup = c.TakeBackup()
	c.RequireEqual("the key count after the backup", int(c.Leader.GetView().Counters.Keys), 0)
	return backup, createUndeliveredKey(c, func() *refereetest.Call { return call }, false)
}

func (f fixture) checkActiveKey(name string) error {
	active := protocoltest.Require(f.Leader.GetView().GetEnrollment(f.tenant)).Active
	if expected := ledgertest.EncodeKey(deriveSigner(name)); active == nil || !bytes.Equal(active.Key, expected) {
		return fmt.Errorf("the active credential is %+v, expected key %x", active, expected)
	}
	return nil
}

func (f fixture) requireRejection(body record.Body, expected error) {
	f.Helper()
	if err := f.Leader.GetView().CheckCommand(state.NewCommand(f.ReadWallClock(), body)); !errors.Is(err, expected) {
		f.Fatalf("the ledger's result for a %T is %v, expected %v", body, err, expected)
	}
}

// retireLostMember loses a redraw of the key of "vault" by recovering from backup, and retires an operator that only
// the lost committee has. The operator has a single epoch, so no erasure precedes that of its last secret.
func (f fixture) retireLostMember(backup []byte) (retired protocol.OperatorID) {
	f.Helper()
	holders := f.GetKey(f.Leader, "vault").Session.Members
	members := f.redrawKey("vault")
	for _, holder := range holders {
		delete(members, holder.Operator)
	}
	for !members[retired] {
		if retired++; int(retired) == len(f.Operators) {
			f.Fatal("the redraw has no new member")
		}
	}
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	f.retireMember(record.EpochID{Operator: retired})
	f.Loop.Advance(time.Minute)
	f.TakeBackup()
	return retired
}

func (f fixture) requireRetiredShare(id protocol.OperatorID, publicKey []byte, expectedEpochs ...uint32) {
	f.Helper()
	f.Loop.Advance(3 * time.Minute)
	if status := f.Operators[id].GetStatus(); status.Membership != "retired" ||
		!slices.Equal(status.StoredEpochs, expectedEpochs) {
		f.Fatalf("the status is %+v, expected a retired operator with the epochs %v", status, expectedEpochs)
	}
	f.RequireEqual("the unconfirmed share count", f.countUnconfirmedShares(id, publicKey), len(expectedEpochs))
}
