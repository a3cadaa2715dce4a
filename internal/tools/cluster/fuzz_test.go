package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func FuzzLoadTopology(f *testing.F) {
	f.Add(testTopology)
	f.Fuzz(func(t *testing.T, content string) {
		if strings.ContainsAny(content, `/\`) {
			return // A path could name a file outside the test's directory.
		}
		prepareInputs(t)
		if topology, err := loadTestTopology(t, testTopology, content); err == nil &&
			len(topology.Propose().Operators) < int(topology.CommitteeSize) {
			t.Fatalf("accepted %q, whose pool is smaller than a committee", content)
		}
	})
}

func FuzzReadJoinRequestOrProposal(f *testing.F) {
	key := protocoltest.NewKey("operator")
	signed := protocol.NewJoinRequest("operator", "domain", key)
	f.Add(protocoltest.Require(json.Marshal(signed)))
	f.Add(protocoltest.Require(json.Marshal(protocoltest.Require((&Proposal{FormatVersion: proposalFormatVersion,
		Operators: []protocol.JoinRequest{signed}}).Approve(key)))))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "input.json")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if request, err := ReadJoinRequest(path); err == nil && *request != signed {
			t.Fatalf("accepted the unsigned request %+v", request)
		}
		if proposal, err := ReadProposal(path); err == nil &&
			len(protocoltest.Require(proposal.Approve(key)).Signatures) != len(proposal.Operators) {
			t.Fatalf("the approval of %+v lacks a signature", proposal)
		}
	})
}
