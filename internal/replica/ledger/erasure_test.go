package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newErasureFixture() fixture {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version3
	return fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

// rotateAndReshare moves the key of "vault" off epoch 1 of operator 0, and retires that epoch.
func (f fixture) rotateAndReshare() *state.Session {
	f.CommitBody(f.newRegistration(0, 2))
	session := f.commitUnsignedKey("vault")
	f.CommitBody(&record.RetireEpoch{EpochID: record.EpochID{Operator: 0, Epoch: 1}})
	return session
}

func (f fixture) newErasure() *record.EraseEpoch {
	return &record.EraseEpoch{SigningKey: f.Operators[0].SigningKey.GetPublicKey(), Epoch: 1}
}

func (f fixture) newConfirmation(
	session *state.Session, releasesRecoveryData bool, signers ...uint8,
) *record.ConfirmShares {
	keyRecord := protocoltest.Require(f.GetView().GetKeyRecord(session.CloseIndex))
	digest := record.ComputeConfirmationDigest(f.Genesis.ClusterID, session.ID, keyRecord.Commitments,
		releasesRecoveryData)
	confirmation := record.Confirmation{OpenIndex: session.OpenIndex, ReleasesRecoveryData: releasesRecoveryData}
	for _, signer := range signers {
		key := f.Operators[session.Members[int(signer)%len(session.Members)].Operator].SigningKey
		confirmation.Approvals = append(confirmation.Approvals, protocol.Approval{Signer: signer,
			Signature: key.Sign(digest)})
	}
	return &record.ConfirmShares{Confirmations: []record.Confirmation{confirmation}}
}

func TestErasureNeedsABackupAfterTheRetirement(t *testing.T) {
	f := newErasureFixture()
	f.commitUnsignedKey("vault")
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejection(t, f.newErasure(), state.ErrStale)
	early := ledgertest.NewBackup(f.GetView())
	f.CommitBody(f.newConfirmation(f.rotateAndReshare(), false, 0, 1, 2))
	f.CommitBody(early)
	f.requireRejection(t, early, state.ErrAlreadyApplied)
	f.requireRejection(t, f.newErasure(), state.ErrEpochInUse)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejection(t, &record.EraseEpoch{SigningKey: f.newErasure().SigningKey, Epoch: 2}, state.ErrStale)
	f.CommitBody(f.newErasure())
	f.requireRejection(t, f.newErasure(), state.ErrStale)
}

func TestBackupNeedsAnAdministratorAndThisLedger(t *testing.T) {
	f := newErasureFixture()
	requireInvalid := func(signerName string, change func(*record.Backup)) {
		t.Helper()
		backup := ledgertest.NewBackup(f.GetView())
		change(backup)
		backup.Signature = protocoltest.NewKey(signerName).Sign(backup.ComputeDigest(f.Genesis.ClusterID))
		f.requireRejection(t, backup, state.ErrInvalid)
	}
	replica, administrator := f.Genesis.Referees[0], f.Genesis.Administrators[0]
	requireInvalid(replica.Name, func(*record.Backup) {})
	requireInvalid(replica.Name, func(b *record.Backup) { b.Administrator = replica.Key })
	requireInvalid(administrator.Name, func(b *record.Backup) { b.Root[0]++ })
	requireInvalid(administrator.Name, func(b *record.Backup) { b.Size++ })
	requireInvalid(administrator.Name, func(b *record.Backup) { b.Size = 0 })
}

func TestErasureNeedsAThresholdOfConfirmations(t *testing.T) {
	f := newErasureFixture()
	f.commitUnsignedKey("vault")
	superseded := f.rotateAndReshare()
	current := f.commitUnsignedKey("vault")
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejection(t, f.newErasure(), state.ErrEpochInUse)
	f.requireRejection(t, f.newConfirmation(superseded, false, 0, 1, 2), state.ErrAlreadyApplied)
	replayed := f.newConfirmation(superseded, false, 0, 1, 2)
	replayed.Confirmations[0].OpenIndex = current.OpenIndex
	repeated := f.newConfirmation(current, false, 0, 1, 2)
	repeated.Confirmations = append(repeated.Confirmations, repeated.Confirmations[0])
	for _, invalid := range []*record.ConfirmShares{replayed, repeated, f.newConfirmation(current, false, 0, 1),
		f.newConfirmation(current, false, 0, 1, 1), f.newConfirmation(current, false, 0, 1, 255)} {
		f.requireRejection(t, invalid, state.ErrInvalid)
	}
	f.CommitBody(f.newConfirmation(current, false, 0, 1, 3))
	f.CommitBody(f.newErasure())
}

func TestReleaseNeedsTheRecipientsSignatures(t *testing.T) {
	f := newErasureFixture()
	opened := f.OpenSession("vault", group.Ed25519)
	keyRecord, recoveryData := opened.IssueDisputed(0b0111, 0b1000)
	session := f.CommitIssue(opened, keyRecord, recoveryData).Session
	otherStatement := f.newConfirmation(session, false, 3)
	otherStatement.Confirmations[0].ReleasesRecoveryData = true
	for _, invalid := range []record.Body{&record.ReleaseRecoveryData{IssueIndices: []uint64{session.CloseIndex}},
		f.newConfirmation(session, true, 0, 1, 2), otherStatement} {
		f.requireRejection(t, invalid, state.ErrInvalid)
	}
	f.CommitBody(f.newConfirmation(session, true, 3))
	requireEqual(t, "size of the recovery data",
		len(protocoltest.Require(f.GetView().FindEncodedRecoveryData(session.CloseIndex))), 0)
}

func TestErasureRecordsNeedVersion3(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.commitUnsignedKey("vault")
	confirmation := f.newConfirmation(f.rotateAndReshare(), false, 0, 1, 2)
	for _, body := range []record.Body{confirmation, ledgertest.NewBackup(f.GetView()), f.newErasure(),
		f.SignAction(new(record.RotatePool))} {
		f.requireRejection(t, body, state.ErrInvalid)
	}
}

func TestErasureNeedsABackupOfTheConfirmedGeneration(t *testing.T) {
	f := newErasureFixture()
	f.commitUnsignedKey("vault")
	f.rotateAndReshare()
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.CommitBody(f.newConfirmation(f.commitUnsignedKey("vault"), false, 0, 1, 2))
	f.requireRejection(t, f.newErasure(), state.ErrEpochInUse)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.CommitBody(f.newErasure())
}

func TestFinalErasureNeedsVersion5AndEveryEpochErased(t *testing.T) {
	cluster := ledgertest.NewCluster(5, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version4
	f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	newFinalErasure := func(id protocol.OperatorID) *record.EraseEpoch {
		return &record.EraseEpoch{SigningKey: f.Operators[id].SigningKey.GetPublicKey(), Epoch: record.FinalEpoch}
	}
	removeOperator := func(id protocol.OperatorID) {
		f.CommitBody(f.SignAction(&record.Retire{Operator: f.Genesis.Operators[id].Name, Immediate: true}))
		final := newFinalErasure(id)
		f.requireRejection(t, final, state.ErrStale)
		f.CommitBody(&record.RetireEpoch{EpochID: record.EpochID{Operator: id, Epoch: 1}})
		f.requireRejection(t, final, state.ErrStale)
		f.CommitBody(ledgertest.NewBackup(f.GetView()))
		f.requireRejection(t, final, state.ErrStale)
		f.CommitBody(&record.EraseEpoch{SigningKey: final.SigningKey, Epoch: 1})
	}
	removeOperator(0)
	f.requireRejection(t, newFinalErasure(0), state.ErrStale)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version5}))
	f.CommitBody(newFinalErasure(0))
	f.requireRejection(t, newFinalErasure(0), state.ErrStale)
	f.requireRejection(t, newFinalErasure(1), state.ErrStale)
	removeOperator(1)
	f.CommitBody(newFinalErasure(1))
}

// The branch that the last resort has lost may have registered an epoch, and issued keys with it.
func TestFinalErasureWithoutAnEpochNeedsABackupOfTheRecovery(t *testing.T) {
	for _, hasRecovery := range []bool{false, true} {
		cluster := ledgertest.NewCluster(5, 4, 3)
		cluster.Genesis.ProtocolVersion = protocol.Version7
		f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
		admit := &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "new", "new")}
		f.CommitBody(admit.ProveTicket(f.Genesis.ClusterID, f.VRFKey))
		f.CommitBody(ledgertest.NewBackup(f.GetView()))
		f.CommitAction(&record.Retire{Operator: "new", Immediate: true})
		final := &record.EraseEpoch{SigningKey: admit.Admission.SigningKey, Epoch: record.FinalEpoch}
		if hasRecovery {
			f.CommitAction(ledgertest.NewRecovery(f.GetView(), 5, true))
			f.requireRejection(t, final, state.ErrEpochInUse)
			f.CommitBody(ledgertest.NewBackup(f.GetView()))
		}
		f.CommitBody(final)
	}
}
