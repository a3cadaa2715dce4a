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
	"replica vouches for uncertified entries": {"replica/referee/machine/outputs.go",
		"if vouchesForLedger(m) {", "if false {", "--disaster", lostOutput},
	"restored entries count as witnessed": {writerDirectory + "writer.go",
		"view.GetLatestRecovery().CertifiedSize", "view.GetLatestRecovery().Index", "--disaster", needlessRefusal},
	"witness acknowledges before its sync": {witnessDirectory + "segments.go", "w.segments.addRecentSegment(piece)",
		"w.segments.addRecentSegment(piece); w.acknowledgePiece(piece)", "--disaster", lostOutput},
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

// testedMutant removes a wait whose absence no seed can notice, so that a deterministic test must.
type testedMutant struct {
	path, original, replacement string
	// testPackage is relative to the directory internal.
	testPackage, testName string
}

var testedMutants = map[string]testedMutant{
	"API responds before the certification": {"replica/apiserver/outputs.go",
		"if class != recordOutput || handlerErr != nil {", "if false {",
		"replica/apiserver", "TestOtherResponsesAndRefusalsWaitForTheWholeLedger"},
	"API responds without a lease": {"replica/apiserver/outputs.go",
		"cmp.Or(g.Backend.CheckReadLease(), handlerErr)", "cmp.Or(handlerErr)",
		"replica/apiserver", "TestOnlyExportsBackupsAndTheStatusNeedNoReadLease"},
	"reshare is approved before its enrollment is certified": {"replica/referee/sessions/approval.go",
		"a.SendWhenCertified(requiredSize,", "a.SendWhenCertified(min(requiredSize, 1),",
		"replica/referee/signingservice", "TestReshareWaitsForTheCertificationOfTheActivation"},
	"set change is signed before it is stored": {writerDirectory + "writer.go",
		"size = min(w.witnessed.Size, w.findStorageLimit())", "size = w.witnessed.Size",
		writerDirectory, "TestPreviousSetWitnessesItsChangeWhichIsStoredBeforeItIsSigned"},
	"replica skips the check after its start": {writerDirectory + "writer.go",
		"(w.hasCurrentPeers() || w.hasConsistentHeads())", "true",
		writerDirectory, "TestRestartedReplicasNeedAQuorumOfConsistentHeads"},
	"certificate needs one acknowledgement less": {"spec/segment/certificate.go",
		"len(c.Acknowledgements) != quorum.AcknowledgementCount", "len(c.Acknowledgements) < quorum.AcknowledgementCount-1",
		writerDirectory, "TestForgedCertificatesWitnessNothing"},
	"certificate of another term counts": {writerDirectory + "certificates.go",
		"header.Term == w.witnessed.Term", "true", writerDirectory, "TestForgedCertificatesWitnessNothing"},
	"certificate of another branch counts": {writerDirectory + "certificates.go",
		"w.containsBoundary(header.End)", "true", writerDirectory, "TestForgedCertificatesWitnessNothing"},
	"lease never expires": {"replica/referee/machine/witnessing.go", "if now < c.LeaseExpiry {", "if true {",
		writerDirectory, "TestReplicasThatNoWitnessReachesLoseTheirLeaseBeforeAFenceTakesEffect"},
	"lease outlasts an election": {writerDirectory + "lease.go",
		"!hasLeader || raftTerm == w.raftTerm {", "!hasLeader || true {",
		"replica/referee/refereetest", "TestImmediateRollbackOfThreeDisksServesNoRead"},
	"lease counts from the report": {writerDirectory + "heads.go",
		"h.firstRequestTime+segment.LeaseDuration", "w.Now()+segment.LeaseDuration",
		writerDirectory, "TestDelayedAndReplayedMessagesExtendNoLease"},
	"witness does not wait for leases": {witnessDirectory + "segments.go", "w.isAwaitingLeases() {", "false {",
		writerDirectory, "TestRecoveryIsNotWitnessedWithinTheLeaseOfLostMachines"},
}

func (m testedMutant) getMutation() mutant {
	return mutant{path: m.path, original: m.original, replacement: m.replacement}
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

// The tests that build the mutants have the build tag mutants, because they take minutes.
func TestEachMutantMatchesTheSource(t *testing.T) {
	for name, m := range mutants {
		t.Run(name, func(t *testing.T) { m.applyToSource(t) })
	}
	for name, m := range testedMutants {
		t.Run(name, func(t *testing.T) { m.getMutation().applyToSource(t) })
	}
}
