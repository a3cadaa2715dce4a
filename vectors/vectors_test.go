// Package vectors_test generates the published evidence vectors and checks them with package verify.
package vectors_test

import (
	"bytes"
	"cmp"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/verify"
)

var (
	shouldUpdate = flag.Bool("update", false, "rewrite the evidence vectors")
	isExhaustive = flag.Bool("exhaustive", false,
		"change every byte of every accepted vector, instead of a sample of each long field")
)

// vector is one element of manifest.json.
type vector struct {
	File       string `json:"file"`
	IsAccepted bool   `json:"accepted"`
	Operator   string `json:"operator,omitempty"`
	Offense    string `json:"offense,omitempty"`
	Reason     string `json:"reason,omitempty"`
}

type suite struct {
	cluster *protocoltest.Cluster
	vectors []vector
	// files maps a path to its content.
	files map[string][]byte
}

func encodeFile(file any) []byte {
	var buffer bytes.Buffer
	err := export.WriteJSON(&buffer, file)
	return protocoltest.Require(buffer.Bytes(), err)
}

func (s *suite) addAccepted(name string, file *export.EvidenceFile) {
	path := "evidence/accepted/" + name + ".json"
	s.vectors, s.files[path] = append(s.vectors, vector{File: path, IsAccepted: true, Operator: file.Operator,
		Offense: file.Offense}), encodeFile(file)
}

func (s *suite) addRejected(name string, content []byte, reason string) {
	path := "evidence/rejected/" + name + ".json"
	s.vectors, s.files[path] = append(s.vectors, vector{File: path, Reason: reason}), content
}

var getSuite = sync.OnceValue(func() *suite {
	const operatorCount = 31
	cluster := ledgertest.NewCluster(operatorCount, 7, 5)
	s := &suite{cluster: cluster, files: map[string][]byte{"genesis.json": encodeFile(cluster.Genesis)}}
	for _, curve := range protocoltest.Curves {
		key := &caseBuilder{Session: cluster.NewSession(curve), suite: s, prefix: curve.String() + "-"}
		key.addOffenses()
		key.addOffenseVariants()
		key.addSigningCases()
		key.addFramingAttempts(cluster.NewSession(curve))
		if curve == group.Ed25519 {
			key.addFileErrors()
		}

		reshare := &caseBuilder{Session: cluster.NewReshare(key.Session, key.IssueUnanimous(), 4), suite: s,
			prefix: key.prefix + "reshare-"}
		reshare.addOffenses()
		reshare.addWrongConstant()

		// The operators and their admissions do not depend on the committee size.
		full := &caseBuilder{Session: ledgertest.NewCluster(operatorCount, 31, 21).NewSession(curve), suite: s,
			prefix: key.prefix + "31-members-"}
		full.addAccepted("invalid-share", full.newComplaintEvidence(full.CorruptShares(dealer, memberSet, 1)),
			protocol.OffenseInvalidShare)
		evidence := full.NewDealingEvidence(full.getHonestDealing())
		evidence.Justification = full.Justify(dealer, protocol.NewIndexRange(10)<<21)
		full.addRejected("valid-justification", evidence, protocol.OffenseInvalidJustification, "is valid")
	}
	s.addEncryptionSchemeCases(operatorCount)
	s.addECDSACases(operatorCount)
	s.addPadCases(operatorCount)
	slices.SortFunc(s.vectors, func(a, b vector) int { return cmp.Compare(a.File, b.File) })
	s.files["manifest.json"] = encodeFile(s.vectors)
	return s
})

func newChecker() *verify.Checker {
	return protocoltest.Require(verify.NewChecker(getSuite().files["genesis.json"]))
}

func TestPublishedFilesMatchTheGenerator(t *testing.T) {
	files := getSuite().files
	for path, expected := range files {
		if *shouldUpdate {
			if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, expected, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the generator's output (read error: %v); if the format change is intended, run go test "+
				"./vectors -update", path, err)
		}
	}
	for _, path := range protocoltest.Require(fs.Glob(os.DirFS("."), "evidence/*/*")) {
		if files[path] == nil {
			t.Errorf("%s is not generated; delete it", path)
		}
	}
}

func TestCheckerAgreesWithTheManifest(t *testing.T) {
	checker := newChecker()
	for _, v := range getSuite().vectors {
		conviction, err := checker.VerifyEvidence(bytes.NewReader(getSuite().files[v.File]))
		switch {
		case v.IsAccepted && (err != nil || conviction.Operator != v.Operator || conviction.Offense != v.Offense):
			t.Errorf("%s: conviction is %v with error %v, expected %s by %s", v.File, conviction, err, v.Offense, v.Operator)
		case !v.IsAccepted && (err == nil || !strings.Contains(err.Error(), v.Reason)):
			t.Errorf("%s: error is %v, expected %q", v.File, err, v.Reason)
		}
	}
}

// TestChangingAnyByteIsRefused keeps a changed digit hexadecimal, so that verification and not parsing must refuse it.
func TestChangingAnyByteIsRefused(t *testing.T) {
	checker := newChecker()
	for _, v := range getSuite().vectors {
		if !v.IsAccepted {
			continue
		}
		t.Run(filepath.Base(v.File), func(t *testing.T) {
			t.Parallel()
			content := slices.Clone(getSuite().files[v.File])
			for _, offset := range selectOffsets(v.File, content) {
				original := content[offset]
				content[offset] = '0'
				if original == '0' {
					content[offset] = '1'
				}
				if _, err := checker.VerifyEvidence(bytes.NewReader(content)); err == nil {
					t.Errorf("accepted after changing byte %d from %q to %q", offset, original, content[offset])
				}
				content[offset] = original
			}
		})
	}
}

// selectOffsets returns every offset with -exhaustive. Otherwise it returns, for each line, the last byte of its value
// and one random byte.
func selectOffsets(seed string, content []byte) (offsets []int) {
	random, start := protocoltest.NewRandom(seed), 0
	for line := range bytes.Lines(content) {
		if *isExhaustive {
			for offset := range line {
				offsets = append(offsets, start+offset)
			}
		} else {
			offsets = append(offsets, start+len(bytes.TrimRight(line, "\",\n"))-1, start+int(random.Uint64()%uint64(len(line))))
		}
		start += len(line)
	}
	return offsets
}
