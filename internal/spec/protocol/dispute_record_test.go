package protocol_test

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestRecordCannotReplaceAcknowledgementsByEjections(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	first := cluster.NewSession(group.Ed25519)
	for s, ejected := range map[*protocoltest.Session]protocol.IndexSet{first: 0b1,
		cluster.NewReshare(first, first.IssueUnanimous(), 0): 0b111} {
		record, _ := s.IssueDisputed(0b0011111, 0b1100000)
		record.Dispute.Ejected = ejected
		if err := s.VerifyKeyRecord(record, cluster.Genesis.VRFKey); err == nil || !strings.Contains(err.Error(),
			"are ejected") {
			t.Errorf("generation %d with ejected members %v: error is %v, expected a refusal of that set", s.Generation,
				ejected.ListIndices(), err)
		}
	}
}
