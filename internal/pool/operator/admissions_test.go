package operator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// previousRemovalsRow is an empty removalList of c5569bf2, which refuses a longer encoding.
const previousRemovalsRow = "\x00\x00"

// newLedgerWithAdmission returns a ledger of version whose last record admits the operator "later".
func (f *fixture) newLedgerWithAdmission(version protocol.Version) (*ledgertest.Fixture, *protocol.Admission) {
	f.cluster.Genesis.ProtocolVersion = version
	ledger := ledgertest.NewFixture(f.cluster, kvtest.NewMemory())
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.cluster.Genesis, "later", "later")}
	ledger.CommitBody(admit.ProveTicket(f.cluster.Genesis.ClusterID, f.cluster.VRFKey))
	return ledger, &admit.Admission
}

// sendRetainedRecords answers a request to replica with the entries at extraIndices, and the retained ones.
func (p *process) sendRetainedRecords(replica int, ledger *ledgertest.Fixture, extraIndices ...uint64) {
	page := &message.RetainedRecords{StartIndex: p.retention.getStartIndex(replica)}
	certified := ledgertest.CertifyView(ledger.GetView(), record.CertificationQuorum)
	for _, index := range extraIndices {
		page.AddEntry(protocoltest.Require(certified.ProveEntry(index)))
	}
	p.fixture.requireSuccess(ledger.GetView().ScanRetainedEntries(page.StartIndex, func(entry *state.RetainedEntry) bool {
		return page.AddEntry(protocoltest.Require(certified.ProveEntry(entry.Index)))
	}))
	p.retention.isAwaited[replica] = true
	p.retention.storePage(replica, page)
	p.fixture.loop.Advance(time.Second)
}

// Otherwise no operator signs link pages for one that was admitted before the upgrade, and starts afterwards.
func TestUpgradedOperatorCopiesEarlierAdmissions(t *testing.T) {
	f := newFixture(t)
	ledger, admission := f.newLedgerWithAdmission(protocol.Version5)
	database := f.startProcess(kvtest.NewMemory()).crashProcess(math.MaxInt)
	batch := database.NewBatch()
	batch.Set([]byte(previousProgressKey), []byte{byte(ledger.GetView().Size), 0, 0, 0})
	batch.Set([]byte(removalsKey), []byte(previousRemovalsRow))
	f.requireSuccess(batch.Commit(kv.Sync))
	p := f.startProcess(database)
	p.sendRetainedRecords(0, ledger)
	p.sendRetainedRecords(1, ledger)
	restarted := f.startProcess(p.crashProcess(0))
	if !restarted.retention.hasStoredAdmission(admission) {
		t.Error("the operator lacks the admission")
	}
	if index, expected := restarted.retention.nextIndex, ledger.GetView().Size; index != expected {
		t.Errorf("nextIndex is %d after a restart, expected %d", index, expected)
	}
}

func TestCopiedAdmissionLeavesTheRemovalsReadableAfterARollback(t *testing.T) {
	f := newFixture(t)
	ledger, admission := f.newLedgerWithAdmission(protocol.Version5)
	p := f.startProcess(kvtest.NewMemory())
	p.sendRetainedRecords(0, ledger)
	if !p.retention.hasStoredAdmission(admission) {
		t.Fatal("the operator lacks the admission")
	}
	if row := protocoltest.Require(p.database.Get([]byte(removalsKey))); string(row) != previousRemovalsRow {
		t.Errorf("row %s is %x, expected %x", removalsKey, row, previousRemovalsRow)
	}
}

// No honest replica sends the retirement, because protocol version 3 retains no record.
func TestAdmissionOfVersion3IsNotCopied(t *testing.T) {
	f := newFixture(t)
	ledger, retired := f.newLedgerWithAdmission(protocol.Version3)
	retiredIndex := ledger.GetView().Size - 1
	ledger.CommitAction(&record.Retire{Operator: retired.Name})
	ledger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	p := f.startProcess(kvtest.NewMemory())
	p.sendRetainedRecords(0, ledger, retiredIndex)
	p.sendRetainedRecords(1, ledger)

	// Only the stored row tells the restarted operator of the selection.
	p = f.startProcess(p.crashProcess(0))
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.cluster.Genesis, "active", "active")}
	ledger.CommitBody(admit.ProveTicket(f.cluster.Genesis.ClusterID, f.cluster.VRFKey))
	p.sendRetainedRecords(0, ledger, retiredIndex)
	if keys := p.ListAdmittedKeys(); !slices.Equal(keys, []signature.PublicKey{admit.Admission.SigningKey}) {
		t.Errorf("the operator requires the keys %v, expected only %v", keys, admit.Admission.SigningKey)
	}
}

func TestLaterSelectionHidesNoAdmissionOfVersion4(t *testing.T) {
	f := newFixture(t)
	ledger, _ := f.newLedgerWithAdmission(protocol.Version3)
	ledger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.cluster.Genesis, "active", "active")}
	ledger.CommitBody(admit.ProveTicket(f.cluster.Genesis.ClusterID, f.cluster.VRFKey))
	ledger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	p := f.startProcess(kvtest.NewMemory())
	p.retention.copyRecord(0, protocoltest.Require(ledger.GetView().GetRecord(ledger.GetView().Size-1)).Body,
		ledger.GetView().Size-1)
	p.sendRetainedRecords(1, ledger)
	if !p.retention.hasStoredAdmission(&admit.Admission) {
		t.Error("the operator lacks the admission")
	}
}
