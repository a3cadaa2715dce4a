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
	// flag is that of `keyforge-testbed simulate` with which seeds detect the mutant, and violation part of their report.
	flag, violation string
}

const (
	writerDirectory   = "replica/referee/witness/"
	witnessDirectory  = "pool/witness/"
	recoveryDirectory = "replica/recovery/"

	lostOutput, conflictingOutput = "lacks entry", "conflicts at index"
	needlessRefusal               = "at most f witnesses are faulty or empty"
)

var mutants = map[string]mutant{
	"replica signs unwitnessed entries": {writerDirectory + "writer.go",
		"size = min(w.witnessed.Size, w.findStorageLimit())", "size = w.GetView().GetSize()", "--disaster", lostOutput},
	"replica needs one acknowledgement less": {writerDirectory + "segment.go",
		">= s.set.quorum.AcknowledgementCount", ">= s.set.quorum.AcknowledgementCount-1", "--fork", conflictingOutput},
	"replica adopts the size of one peer": {writerDirectory + "peers.go",
		"sizes[len(sizes)-segment.SignerCount]", "sizes[len(sizes)-1]", "--fork", conflictingOutput},
	"replica skips the check after its start": {writerDirectory + "writer.go",
		"(w.hasCurrentPeers() || w.hasConsistentHeads())", "true", "--disaster", "linearizable read"},
	"replica vouches for uncertified entries": {"replica/referee/machine/outputs.go",
		"if vouchesForLedger(m) {", "if false {", "--disaster", lostOutput},
	"restored entries count as witnessed": {writerDirectory + "writer.go",
		"view.GetLatestRecovery().CertifiedSize", "view.GetLatestRecovery().Index", "--disaster", needlessRefusal},
	"replica needs no lease": {"replica/referee/machine/witnessing.go",
		"if now < c.LeaseExpiry {", "if true {", "--disaster", "linearizable read"},
	"witness does not wait for leases": {witnessDirectory + "segments.go",
		"w.isAwaitingLeases() {", "false {", "--disaster", "linearizable read"},
	"witness acknowledges before its sync": {witnessDirectory + "segments.go", "w.segments.addRecentSegment(header)",
		"w.segments.addRecentSegment(header); w.acknowledgePiece(piece)", "--disaster", lostOutput},
	"witness accepts a fenced term": {witnessDirectory + "segments.go",
		"if header.Term < w.accepted.term {", "if false {", "--disaster", lostOutput},
	"witness accepts any branch": {witnessDirectory + "segments.go",
		"return head.Size == 0 ||", "return true ||", "--fork", conflictingOutput},
	"empty store denies earlier segments": {witnessDirectory + "anchor.go",
		"checkpoint: largest}", "checkpoint: record.Checkpoint{Size: 1}}", "--disaster", needlessRefusal},
	"restore needs one denial less": {recoveryDirectory + "choice.go",
		"return denialCount >= s.DenialCount", "return denialCount >= s.DenialCount-1", "--disaster", lostOutput},
	"restore ends without covering witnesses": {recoveryDirectory + "choice.go",
		"case set.isCovered():", "case true:", "--disaster", lostOutput},
	"restore does not wait for pieces": {recoveryDirectory + "choice.go",
		"wait.isBounded = s.isDecoding", "if wait = nil; true { continue }", "--disaster", needlessRefusal},
	"recovery needs one marker": {recoveryDirectory + "plan.go",
		"const requiredMarkerCount = 2", "const requiredMarkerCount = 1", "--disaster", lostOutput},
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

// TestEachMutantFailsASeed has the build tag mutants, because it takes minutes.
func TestEachMutantMatchesTheSource(t *testing.T) {
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) { m.applyToSource(t) })
	}
}
