package segment_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

func TestAFenceNeedsAQuorumOfAdministrators(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	quorum := int(genesis.AdministratorQuorum)
	signAction := func(action record.Action, clusterID protocol.ClusterID, signerCount int) *record.SignedAction {
		signed := &record.SignedAction{Action: action}
		for signer, party := range genesis.Administrators[:signerCount] {
			signed.Approvals = append(signed.Approvals, protocol.Approval{Signer: uint8(signer),
				Signature: protocoltest.NewKey(party.Name).Sign(signed.ComputeDigest(clusterID))})
		}
		return signed
	}
	term, err := segment.VerifyFence(genesis, signAction(&record.Fence{Term: 7}, genesis.ClusterID, quorum))
	if term != 7 || err != nil {
		t.Errorf("the term is %d with the error %v, expected 7", term, err)
	}
	modified := signAction(&record.Fence{Term: 7}, genesis.ClusterID, quorum)
	modified.Action = &record.Fence{Term: 8}
	for name, signed := range map[string]*record.SignedAction{
		"too few signatures": signAction(&record.Fence{Term: 7}, genesis.ClusterID, quorum-1),
		"another cluster":    signAction(&record.Fence{Term: 7}, protocol.ClusterID{0xff}, quorum),
		"another action":     signAction(&record.RevokeTenant{Name: "tenant"}, genesis.ClusterID, quorum),
		"term 0":             signAction(&record.Fence{}, genesis.ClusterID, quorum),
		"a modified term":    modified,
	} {
		if _, err := segment.VerifyFence(genesis, signed); err == nil {
			t.Errorf("a fence with %s is valid", name)
		}
	}
}
