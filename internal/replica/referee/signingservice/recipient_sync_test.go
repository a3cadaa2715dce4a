package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The dealer loses power in the instant after each justification. The limit is one recipient.
func TestPowerLossAfterAJustificationKeepsItsRecipients(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	descriptor := f.GetKey(f.Leader, "vault").Descriptor
	signed := &protocol.SignedDescriptor{Descriptor: *descriptor, Approvals: ledgertest.SignAsReplicas(f.Genesis,
		protocol.ComputeApprovalDigest(descriptor.ComputeContext()), protocol.RefereeCount)}
	dealer, query := descriptor.Members[0], message.SessionQuery{SessionID: descriptor.SessionID,
		OpenIndex: descriptor.OpenIndex}
	f.Loop.Advance(time.Minute)
	for _, recipients := range []protocol.IndexSet{0b1, 0b10} {
		f.RestartOperator(dealer.Operator)
		f.Loop.Advance(time.Minute)
		f.Sent = nil
		f.SendMessage(f.Genesis.Referees[0].Key, dealer.SigningKey, &message.DisputeUpdate{Signed: signed,
			Recipients: recipients, Approval: protocoltest.ApproveRunner(f.Genesis, descriptor, 0)})
		f.SendMessage(f.Genesis.Referees[1].Key, dealer.SigningKey, &message.SessionConfirmation{SessionQuery: query})
		f.WaitUntil("the dealer justifies", time.Second, func() bool {
			return len(refereetest.ListSent[*message.JustificationSubmission](f.Cluster)) > 0
		})
		receipt := refereetest.ListSent[*message.JustificationSubmission](f.Cluster)[0].Justification.Receipt
		if receipt.Recipients != 0b1 {
			t.Fatalf("the dealer justified for members %v, expected only member 1", receipt.Recipients.ListIndices())
		}
	}
}
