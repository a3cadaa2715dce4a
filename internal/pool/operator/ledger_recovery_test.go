package operator

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func (f *fixture) signAction(action record.Action) *record.SignedAction {
	signed := &record.SignedAction{Action: action}
	signed.Approvals = ledgertest.SignAsQuorum(f.cluster.Genesis, signed.ComputeDigest(f.cluster.Genesis.ClusterID))
	return signed
}

// commitAction appends signed to the ledger, and returns its certified entry.
func (f *fixture) commitAction(signed *record.SignedAction) record.CertifiedEntry {
	placeholder := &protocol.Outcome{LedgerIndex: uint64(len(f.outcomes) + 1)}
	f.outcomes, f.recoveries[placeholder] = append(f.outcomes, placeholder), wire.Encode(&record.Record{Body: signed})
	index := int64(placeholder.LedgerIndex)
	return record.CertifiedEntry{Checkpoint: f.certifyOutcomes(0).Checkpoint, Index: placeholder.LedgerIndex,
		Entry: f.recoveries[placeholder],
		Proof: record.NewProof(protocoltest.Require(tlog.ProveRecord(index+1, index, f.buildTree())))}
}

// commitRecovery continues from the first keptCount elements of outcomes.
func (f *fixture) commitRecovery(term uint64, keptCount int, acceptsLoss bool) record.CertifiedEntry {
	f.outcomes = f.outcomes[:keptCount:keptCount]
	return f.commitAction(f.signAction(&record.RecoverLedger{RestartTerm: term, AcceptsLoss: acceptsLoss}))
}

func (f *fixture) announceAction(entry record.CertifiedEntry) {
	for replica := range protocol.RefereeCount {
		f.sendFromReplica(replica, &message.CertifiedAction{CertifiedEntry: entry})
	}
	f.loop.Advance(2 * time.Second)
}

// requireHalt checks whether the operator deals, signs, sends heartbeats and reports a halt.
func (p *process) requireHalt(isHalted bool) {
	f := p.fixture
	f.Helper()
	f.received = nil
	session := f.cluster.NewSession(group.Ed25519)
	f.sendFromReplica(1, &message.DealRequest{Signed: session.Signed})
	f.loop.Advance(2 * time.Second)
	status := p.GetStatus()
	if actual := []bool{status.NeedsReset, !status.Ready, p.newSpendingPolicy().CheckBranch() != nil,
		len(listReceived[*message.DealResponse](f)) == 0, len(listReceived[*message.Heartbeat](f)) == 0,
		len(listReceived[*message.ForkNotice](f)) > 0}; slices.Contains(actual, !isHalted) {
		f.Fatalf("the signs of a halt are %v, expected all %t; the status is %+v", actual, isHalted, status)
	}
}

func TestRecoveryWithoutALossChangesOnlyTheTermOfTheWitness(t *testing.T) {
	f := newFixture(t)
	keys, p := f.issueKeys(2), f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	recovery := f.commitRecovery(7, 2, false)
	f.received = nil
	f.announceAction(recovery)
	for _, request := range listReceived[*message.CertifiedOutcomeRequest](f) {
		if request.Audit == nil && request.After < 2 {
			t.Fatalf("the operator reads the stream again after ledger index %d", request.After)
		}
	}
	p = f.startProcess(p.crashProcess(0)) // The fixture also empties the witness store.
	p.requireHalt(false)
	p.requireShares(keys...)
	if term := p.GetStatus().Witness.Term; term != 7 || !errors.Is(p.ResetCheckpoint(), ErrNotHalted) {
		t.Errorf("the witness has term %d, expected 7 and a refused reset", term)
	}
	f.sendFromReplica(0, &message.FenceRequest{Fence: *f.signAction(&record.Fence{Term: 8})})
	f.loop.Advance(time.Second)
	if response := listReceived[*message.FenceResponse](f)[0]; response.Refusal != "" || response.LedgerTerm != 0 ||
		response.Recovery.Index != recovery.Index || response.Checkpoint.Root != recovery.Checkpoint.Root {
		t.Errorf("the response to a fence is %+v", response)
	}
}

func TestOperatorResumesIfTheRestoredLedgerExtendsItsCheckpoint(t *testing.T) {
	for name, readsAhead := range map[string]bool{"the record arrives first": false, "the stream is ahead": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			keys, p := f.issueKeys(2), f.startProcess(kvtest.NewMemory())
			f.loop.Advance(time.Second)
			loss := f.commitRecovery(7, 2, true)
			keys = append(keys, f.issueKeys(1)...)
			if readsAhead {
				f.loop.Advance(time.Second)
			}
			p.forks.isUnresolved = true
			f.announceAction(loss)
			p.requireHalt(false)
			p.requireShares(keys...)
			if p.retention.restartTerm != 7 || len(listReceived[*message.ConsistencyRequest](f)) > 0 {
				t.Errorf("restartTerm is %d, expected 7 and no further request for a proof", p.retention.restartTerm)
			}
		})
	}
}

func TestOperatorThatHasSeenLostEntriesHaltsUntilItsReset(t *testing.T) {
	f := newFixture(t)
	original, p := f.issueKeys(3), f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	rootDigest, link := protocol.Digest{1}, &protocol.ChainLink{Sequence: 5}
	f.requireSuccess(p.storeLink(rootDigest, link))
	p.updateShares(func(t *sharestore.Transaction) error {
		t.PutRecipients(1, rootDigest, 6)
		return nil
	})
	loss := f.commitRecovery(7, 1, true)
	later := f.issueKeys(3)
	for range 2 {
		f.announceAction(loss)
		p.requireHalt(true)
		p.requireShares(original...)
		f.requireValidShare(original[2], protocoltest.Require(p.exportShare(original[2])))
		p = f.startProcess(p.crashProcess(0))
		p.requireHalt(true)
	}

	f.announceAction(loss)
	f.requireSuccess(p.ResetCheckpoint())
	if progress := p.shares.GetProgress(); progress.PinnedRoot != loss.Checkpoint.Root || progress.Cursor != 0 {
		t.Fatalf("the progress is %+v, expected the checkpoint of the last resort", progress)
	}
	f.loop.Advance(time.Second)
	p = f.startProcess(p.crashProcess(0))
	f.announceAction(loss)
	p.requireHalt(false)
	p.requireShares(append(later, original[0])...)
	f.requireValidShare(original[2], protocoltest.Require(p.exportShare(original[2])))
	if len(p.listUnrecorded(original[0].record.PublicKey, false)) != 0 || !p.GetStatus().HasUnrecordedShares ||
		protocoltest.Require(p.readLink(rootDigest)).Sequence != 5 ||
		protocoltest.Require(p.shares.GetRecipients(1, rootDigest)) != 6 {
		t.Error("the reset has not kept exactly the lost shares, the credential link and the recipients")
	}
}

func TestReplicasAloneCannotHaltOrFenceAnOperator(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(2)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	own := f.outcomes
	f.outcomes = nil
	forged := f.commitAction(&record.SignedAction{Action: &record.RecoverLedger{RestartTerm: 7, AcceptsLoss: true}})
	f.outcomes = own
	f.announceAction(forged)
	p.requireHalt(false)
	if term := p.GetStatus().Witness.Term; term != 0 {
		t.Errorf("the witness has term %d, expected 0", term)
	}
}

func TestResetForgetsThePinOfALostReshare(t *testing.T) {
	f := newFixture(t)
	key, p := f.issueKeys(2)[0], f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	canDealUnderPin := func(pin protocol.Digest) bool {
		descriptor := *f.cluster.NewReshare(key.session, key.record, 1).Descriptor
		descriptor.Pin = pin
		reshare := f.cluster.LoadSession(&descriptor, key.session.DeriveShares(key.record))
		return p.releaseToReshare(p.readShare(key.record.PublicKey), reshare.Session) != nil
	}
	if !canDealUnderPin(protocol.Digest{1}) || canDealUnderPin(protocol.Digest{2}) {
		t.Fatal("the holder does not accept exactly the first pin")
	}
	f.announceAction(f.commitRecovery(7, 1, true))
	f.requireSuccess(p.ResetCheckpoint())
	f.loop.Advance(time.Second)
	if !canDealUnderPin(protocol.Digest{2}) {
		t.Error("the holder refuses the tenant's next chain")
	}
}

// A lost rotation of the pool may have been the reason for a later secret, which must not satisfy its repetition.
func TestSecretWhoseRegistrationIsLostIsNotRegisteredAgain(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(1)
	p, restored := f.startProcess(kvtest.NewMemory()), f.registration
	f.loop.Advance(time.Second)
	protocoltest.Require(p.RotateEpoch())
	f.loop.Advance(3 * time.Second)
	f.requireEpochs(2, 1, 2)
	f.announceAction(f.commitRecovery(7, 1, true))
	f.registration = restored
	f.loop.Advance(5 * time.Second)
	f.requireEpochs(3, 1, 2, 3)
}

func TestRowsOfEarlierReleasesStayUntilTheCertifiedSelection(t *testing.T) {
	f := newFixture(t)
	database := f.startProcess(kvtest.NewMemory()).crashProcess(math.MaxInt)
	backup := &record.Backup{Size: 7, Root: protocol.Digest{7}}
	backupRow := wire.Encode(&record.CertifiedEntry{Entry: wire.Encode(&record.Record{Body: backup})})
	rows := map[string][]byte{"Retention/progress": {1, 0, 0, 0}, "Retention/record/1": {1}, "Retention/backup": backupRow,
		"n1": {1}, "q1": {1}, "o1": {1}}
	batch := database.NewBatch()
	for key, value := range rows {
		batch.Set([]byte(key), value)
	}
	f.requireSuccess(batch.Commit(kv.Sync))
	p := f.startProcess(database)
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		entry := f.commitAction(f.signAction(&record.SetProtocolVersion{Version: version}))
		for replica := range 2 {
			p.retention.isAwaited[replica] = true
			p.retention.storePage(replica, &message.RetainedRecords{StartIndex: p.retention.getStartIndex(replica),
				Entries: []record.CertifiedEntry{entry}})
		}
		f.loop.Advance(time.Second)
		isSelected := version == protocol.Version6
		for key, value := range rows {
			stored, _ := database.Get([]byte(key))
			if isKept := !isSelected || key == previousProgressKey; slices.Equal(stored, value) != isKept {
				t.Errorf("row %s is %x at version %d", key, stored, version)
			}
		}
		if p.isShareStoreCurrent() != isSelected {
			t.Errorf("the pending shares block erasure: %t at version %d", isSelected, version)
		}
	}
	restarted := f.startProcess(p.crashProcess(math.MaxInt))
	if reported := restarted.retention.buildBackupNotice().Backup; reported != backup.GetRecordedPrefix() {
		t.Errorf("the operator reports the backup %+v, expected that of the deleted row", reported)
	}
}

func TestOnlyAValidFenceOfALastResortStopsSignaturesUntilARecoveryIsCertified(t *testing.T) {
	for _, acceptsLoss := range []bool{true, false} { // A later recovery without a loss can replace the last resort.
		f := newFixture(t)
		f.issueKeys(2)
		p := f.startProcess(kvtest.NewMemory())
		sendFence := func(fence *record.SignedAction) {
			f.sendFromReplica(0, &message.FenceRequest{Fence: *fence})
			f.loop.Advance(time.Second)
		}
		requireAwaiting := func(expected bool) {
			t.Helper()
			if actual := p.newSpendingPolicy().LastResort.IsAwaitingRecord; actual != expected {
				t.Fatalf("IsAwaitingRecord is %t, expected %t", actual, expected)
			}
		}
		lastResort := &record.RecoverLedger{RestartTerm: 7, AcceptsLoss: true}
		sendFence(&record.SignedAction{Action: lastResort})
		sendFence(f.signAction(&record.Fence{Term: 6}))
		requireAwaiting(false)
		sendFence(f.signAction(lastResort))
		requireAwaiting(true)
		p = f.startProcess(p.crashProcess(0))
		requireAwaiting(true)
		f.announceAction(f.commitRecovery(8, 2, acceptsLoss))
		sendFence(f.signAction(lastResort))
		requireAwaiting(false)
	}
}

// Only some members may have received the lost reshare, so the key's rescue can need the generation before it.
func TestResetKeepsExactlyTheSupersededSharesThatTheLedgerLacks(t *testing.T) {
	for name, branch := range map[string]func(*fixture, *process){
		"one last resort": func(f *fixture, _ *process) { f.announceAction(f.commitRecovery(7, 2, true)) },
		"two last resorts": func(f *fixture, _ *process) {
			f.announceAction(f.commitRecovery(7, 2, true))
			f.issueKeys(3)
			f.announceAction(f.commitRecovery(8, len(f.outcomes), true))
		},
		"a fork": func(f *fixture, p *process) { f.outcomes, p.forks.isUnresolved = f.outcomes[:2:2], true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var keys []issuedKey
			for range 2 {
				issued := f.issueKeys(1)[0]
				keys = append(keys, issued)
				f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 1))
			}
			p := f.startProcess(kvtest.NewMemory())
			f.loop.Advance(time.Second)
			if count := len(p.listUnrecorded(nil, true)); count != len(keys) {
				t.Fatalf("%d shares are superseded, expected %d", count, len(keys))
			}
			branch(f, p)
			f.requireSuccess(p.ResetCheckpoint())
			f.loop.Advance(5 * time.Second)
			if count := len(p.listUnrecorded(keys[0].record.PublicKey, false)); count != 0 {
				t.Errorf("the key that the ledger holds has %d unrecorded shares, expected none", count)
			}
			if count := len(p.listUnrecorded(keys[1].record.PublicKey, false)); count != 1 {
				t.Fatalf("the lost key has %d unrecorded shares, expected 1", count)
			}
			f.requireValidShare(keys[1], protocoltest.Require(p.exportShare(keys[1])))
		})
	}
}

// resetAfterPruning reshares a key 3+lostCount times, and resets the operator to a ledger that has the first three
// reshares, and has pruned two of those.
func resetAfterPruning(f *fixture, lostCount int, isFork bool) (*process, []issuedKey) {
	generations := f.issueKeys(1)
	for index := range 3 + lostCount {
		previous := generations[index]
		generations = append(generations, f.commitUnanimous(f.cluster.NewReshare(previous.session, previous.record, 0)))
	}
	f.issueKeys(1)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	if count := len(p.listUnrecorded(generations[0].record.PublicKey, true)); count != len(generations)-1 {
		f.Fatalf("%d shares are superseded, expected %d", count, len(generations)-1)
	}
	if isFork {
		f.outcomes, p.forks.isUnresolved = f.outcomes[:4:4], true
	} else {
		f.announceAction(f.commitRecovery(7, 4, true))
	}
	f.prunedIndices = []uint64{2, 3}
	f.requireSuccess(p.ResetCheckpoint())
	f.loop.Advance(5 * time.Second)
	f.requireValidShare(generations[3], p.readShare(generations[0].record.PublicKey))
	return p, generations
}

func TestResetDropsTheSharesOfPrunedGenerationsOnly(t *testing.T) {
	for _, lostCount := range []int{0, 2} {
		f := newFixture(t)
		p, generations := resetAfterPruning(f, lostCount, false)
		unrecorded := p.listUnrecorded(generations[0].record.PublicKey, false)
		if len(unrecorded) != lostCount {
			t.Fatalf("the key has %d unrecorded shares, expected %d", len(unrecorded), lostCount)
		}
		for index, share := range unrecorded {
			f.requireValidShare(generations[4+index], share)
		}
	}
}

func TestResetAfterAForkDropsTheSharesOfPrunedGenerationsOnly(t *testing.T) {
	for _, lostCount := range []int{0, 2} {
		p, generations := resetAfterPruning(newFixture(t), lostCount, true)
		if count := len(p.listUnrecorded(generations[0].record.PublicKey, false)); count != lostCount {
			t.Errorf("the key has %d unrecorded shares, expected %d", count, lostCount)
		}
	}
}

// The branches share the first key. The other one, from which every lookup is answered, has reshared the second twice.
func TestLookupsOfAnotherBranchDropNoShareOfALostKey(t *testing.T) {
	for _, laterCount := range []int{0, 5} {
		f := newFixture(t)
		generations := f.issueKeys(2)[1:]
		for index := range 2 {
			previous := generations[index]
			generations = append(generations, f.commitUnanimous(f.cluster.NewReshare(previous.session, previous.record, 0)))
		}
		p := f.startProcess(kvtest.NewMemory())
		f.loop.Advance(time.Second)
		other, answerCount := *f, 0
		f.outcomes, p.forks.isUnresolved = f.outcomes[:1:1], true
		f.issueKeys(laterCount)
		f.transmit = func(replica int, m message.Message) {
			if response, isResponse := m.(*message.CertifiedOutcomeResponse); isResponse {
				response.CertifiedOutcomes = other.certifyOutcomes(p.shares.GetProgress().PinnedSize, other.outcomes[3])
				response.InclusionProof = other.proveInclusion(p.lookups[0].successor.LedgerIndex)
				answerCount++
			}
			f.sendToOperator(f.cluster.Genesis.Referees[replica].Key, m)
		}
		f.requireSuccess(p.ResetCheckpoint())
		f.loop.Advance(5 * time.Second)
		if count := len(p.listUnrecorded(generations[0].record.PublicKey, false)); count != 3 || answerCount < 2 {
			t.Errorf("the lost key has %d unrecorded shares after %d answers, expected 3 and at least 2", count, answerCount)
		}
	}
}
