package simulation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// mutant removes one wait or check of the witnessed ledger from the source.
type mutant struct {
	// path is relative to the directory internal.
	path, original, replacement string
	// flags make the seeds of `keyforge-testbed simulate` detect the mutant, and violation is part of their report.
	flags, violation string
}

const (
	writerDirectory   = "replica/referee/witness/"
	witnessDirectory  = "pool/witness/"
	recoveryDirectory = "replica/recovery/"

	lostOutput, conflictingOutput = "lacks entry", "conflicts at index"
	needlessRefusal               = "at most f witnesses are faulty or empty"
	unwitnessedTerm               = "before any witness stored a segment of term"
	staleRead, staleExport        = "GetKey from an outdated ledger", "ExportLedger from an outdated ledger"
)

var mutants = map[string]mutant{
	"replica signs unwitnessed entries": {writerDirectory + "writer.go",
		"size = min(w.witnessed.Size, w.findStorageLimit())", "size = w.GetView().GetSize()", "--disaster", lostOutput},
	"replica needs one acknowledgement less": {writerDirectory + "segment.go",
		">= s.set.quorum.AcknowledgementCount", ">= s.set.quorum.AcknowledgementCount-1", "--fork", conflictingOutput},
	"replica adopts the size of one peer": {writerDirectory + "peers.go",
		"sizes[len(sizes)-segment.SignerCount]", "sizes[len(sizes)-1]", "--fork", conflictingOutput},
	"replica vouches for uncertified entries": {"replica/referee/machine/outputs.go",
		"if vouchesForLedger(m) {", "if false {", "--disaster", lostOutput},
	"restored entries count as witnessed": {writerDirectory + "writer.go",
		"view.GetLatestRecovery().CertifiedSize", "view.GetLatestRecovery().Index", "--disaster", unwitnessedTerm},
	"witness acknowledges before its sync": {witnessDirectory + "segments.go", "w.segments.addRecentSegment(piece)",
		"w.segments.addRecentSegment(piece); w.acknowledgePiece(piece)", "--disaster", lostOutput},
	"witness accepts a fenced term": {witnessDirectory + "segments.go",
		"if header.Term < w.accepted.term {", "if false {", "--disaster", lostOutput},
	"witness accepts any branch": {witnessDirectory + "segments.go",
		"return head.Size == 0 ||", "return true ||", "--fork", conflictingOutput},
	"empty store denies earlier segments": {witnessDirectory + "store.go",
		"Index: s.state.anchor.checkpoint.Size}", "Index: 1}", "--disaster", needlessRefusal},
	"restore needs one denial less": {recoveryDirectory + "choice.go",
		"return denialCount >= s.DenialCount", "return denialCount >= s.DenialCount-1", "--disaster", lostOutput},
	"restore ends without covering witnesses": {recoveryDirectory + "choice.go",
		"case set.isCovered():", "case true:", "--disaster", lostOutput},
	"restore does not wait for pieces": {recoveryDirectory + "choice.go",
		"wait.isBounded = s.isDecoding", "if wait = nil; true { continue }", "--disaster", needlessRefusal},
	"recovery needs one marker": {recoveryDirectory + "plan.go",
		"const requiredMarkerCount = 2", "const requiredMarkerCount = 1", "--disaster", lostOutput},
	"API responds before the certification": {"replica/apiserver/outputs.go",
		"if class != recordOutput || handlerErr != nil {", "if false {", "--disaster", lostOutput},
	"API responds without a lease": {"replica/apiserver/outputs.go",
		"cmp.Or(checkReadLease(), handlerErr)", "cmp.Or(handlerErr)", "--disaster", staleRead},
	"reshare is approved before its enrollment is certified": {"replica/referee/sessions/approval.go",
		"a.SendWhenCertified(requiredSize,", "a.SendWhenCertified(min(requiredSize, 1),",
		"--disaster", "pins the uncertified activation"},
	"set change is signed before it is stored": {writerDirectory + "writer.go",
		"size = min(w.witnessed.Size, w.findStorageLimit())", "size = w.witnessed.Size",
		"--disaster", "has stored a witnessed size of only"},
	"replica skips the check after its start": {writerDirectory + "writer.go",
		"(w.hasCurrentPeers() || w.hasConsistentHeads(w.listSets()))", "true", "--disaster", staleExport},
	"certificate needs one acknowledgement less": {"spec/segment/certificate.go",
		"len(c.Acknowledgements) != quorum.AcknowledgementCount", "len(c.Acknowledgements) < quorum.AcknowledgementCount-1",
		"--fork --separate-workers", conflictingOutput},
	"certificate of another term counts": {writerDirectory + "certificates.go",
		"header.Term == w.witnessed.Term", "true", "--disaster --separate-workers", unwitnessedTerm},
	"certificate of another branch counts": {writerDirectory + "certificates.go",
		"w.containsBoundary(header.End)", "header.End.Size <= w.GetView().GetSize()",
		"--fork --separate-workers", conflictingOutput},
	"lease never expires": {"replica/referee/machine/witnessing.go",
		"if now < c.LeaseExpiry {", "if c.LeaseExpiry > 0 {", "--disaster", staleRead},
	"lease outlasts an election": {writerDirectory + "lease.go",
		"!hasLeader || raftTerm == w.raftTerm {", "!hasLeader || true {", "--disaster", staleRead},
	"lease counts from the report": {writerDirectory + "heads.go",
		"h.firstRequestTime+segment.LeaseDuration", "w.Now()+segment.LeaseDuration", "--disaster", staleRead},
	"witness does not wait for leases": {witnessDirectory + "segments.go",
		"w.isAwaitingLeases() {", "false {", "--disaster", staleRead},
	"replica signs unsynced entries": {"replica/referee/replicated_ledger.go",
		"n.replica.SyncState(func() { n.router.DeliverEvent(synced) })",
		"n.options.Loop.Schedule(0, func() { n.router.DeliverEvent(synced) }); n.replica.SyncState(func() {})",
		"--disaster", "a power loss leaves only"},
	"isolated replica does not repeat its check": {writerDirectory + "isolation.go",
		"w.Now()-w.lastLeaderTime >= isolationTimeout", "false", "--disaster", staleExport},
	"follower signs segments before the check of an election": {writerDirectory + "confirmation.go",
		"(w.isRaftTermChecked || w.hasLease())", "true", "--disaster", "sent a segment of a rolled-back ledger"},
	"witness does not store a fence": {witnessDirectory + "store_writer.go", "err = s.appendBatch(pieces, state)",
		"if len(pieces) == 0 && s.isPrepared && state.term > s.state.term { s.state = state; return }; " +
			"err = s.appendBatch(pieces, state)", "--disaster", lostOutput},
}

// applyToSource returns the path of the mutant's file, and its mutated content.
func (m mutant) applyToSource(t *testing.T) (path, content string) {
	t.Helper()
	path = protocoltest.Require(filepath.Abs(filepath.Join("..", "..", m.path)))
	content = string(protocoltest.Require(os.ReadFile(path)))
	if count := strings.Count(content, m.original); count != 1 {
		t.Fatalf("%s has %q %d times, expected once", m.path, m.original, count)
	}
	return path, strings.Replace(content, m.original, m.replacement, 1)
}

// The test that builds the mutants has the build tag mutants, because it takes minutes.
func TestEachMutantMatchesTheSource(t *testing.T) {
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) { m.applyToSource(t) })
	}
}
