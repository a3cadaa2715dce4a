package vectors_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/verify"
)

// newAuthorityVectors returns evidence whose admission was signed after two changes of the administrators.
func newAuthorityVectors() map[string][]byte {
	cluster := ledgertest.NewCluster(7, 7, 5)
	genesis := cluster.Genesis
	genesis.ProtocolVersion = protocol.Version3
	genesis.Approvals = ledgertest.SignAsQuorum(genesis, genesis.ComputeDigest())
	signChange := func(signers *protocol.Authority, change *record.ChangeAuthority) []byte {
		return wire.Encode(ledgertest.SignCurrentAction(signers, change))
	}
	initial := genesis.GetAuthority()
	first := signChange(initial, ledgertest.NewAdministratorChange(initial, "dana"))
	middle := protocoltest.Require(validity.ExtendAuthority(initial, first))
	change := ledgertest.NewAdministratorChange(middle, "erin", "frank")
	change.Nodes = []protocol.Party{{Name: "referee-2", Key: ledgertest.NewParty("new referee").Key}}
	change.VRFKey = ledgertest.NewParty("new VRF").Key
	change.SealedVRFKeys = make([][protocol.SealedVRFKeySize]byte, protocol.RefereeCount)
	second := signChange(middle, change)
	latest := protocoltest.Require(validity.ExtendAuthority(middle, second))
	unlinked := *change
	unlinked.PreviousDigest[0] ^= 1

	session := cluster.NewSession(group.Ed25519)
	admission := genesis.Operators[session.GetMember(1).Operator]
	admission.Approvals = ledgertest.SignAsCurrentQuorum(latest, admission.ComputeDigest(genesis.ClusterID))
	file := export.NewEvidenceFile(&ledgertest.NewEquivocation(session, 1).Evidence, protocol.OffenseEquivocation,
		admission)
	files := map[string][]byte{"genesis.json": encodeFile(genesis)}
	for name, changes := range map[string]export.AuthorityChanges{
		"accepted.json":                   {first, second},
		"rejected-missing-change.json":    {first},
		"rejected-repeated-change.json":   {first, first, second},
		"rejected-replaced-signers.json":  {first, signChange(initial, change)},
		"rejected-wrong-predecessor.json": {first, signChange(middle, &unlinked)},
	} {
		file.Authority = changes
		files[name] = encodeFile(file)
	}
	return files
}

func TestCheckerFollowsThePublishedAuthorityChanges(t *testing.T) {
	files := newAuthorityVectors()
	checker := protocoltest.Require(verify.NewChecker(files["genesis.json"]))
	for name, expected := range files {
		path := filepath.Join("authority", name)
		if *shouldUpdate {
			protocoltest.Require(path, cmp.Or(os.MkdirAll("authority", 0o750), os.WriteFile(path, expected, 0o600)))
		}
		if !bytes.Equal(protocoltest.Require(os.ReadFile(path)), expected) {
			t.Errorf("%s differs from the generator's output", path)
		}
		if _, err := checker.VerifyEvidence(bytes.NewReader(expected)); (err == nil) != (name == "accepted.json") {
			t.Errorf("%s: error is %v", path, err)
		}
	}
	changed := bytes.Replace(files["genesis.json"], []byte("referee-1"), []byte("referee-9"), 1)
	if _, err := verify.NewChecker(changed); err == nil {
		t.Error("a genesis that was changed after its signing is accepted")
	}
}
