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

// Three replica keys can learn whatever is encrypted for a member, by observing its decryptions of forged records. So
// they own the key once they hold every dealer's justifications for t members.
func TestFiveReplicaKeysCollectEncryptionsOfAtMostFSharesOfADealing(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	descriptor := f.GetKey(f.Leader, "vault").Descriptor
	signed := &protocol.SignedDescriptor{Descriptor: *descriptor, Approvals: ledgertest.SignAsReplicas(f.Genesis,
		protocol.ComputeApprovalDigest(descriptor.ComputeContext()), protocol.RefereeCount)}
	for recipient := range protocol.NewIndexRange(int(descriptor.Threshold)).All() {
		f.Loop.Advance(time.Minute)
		for id := range f.Operators { // A new process has forgotten that the session is closed.
			f.RestartOperator(protocol.OperatorID(id))
		}
		var recipients protocol.IndexSet
		recipients.Add(recipient)
		for _, dealer := range descriptor.Members {
			f.SendMessage(f.Genesis.Referees[0].Key, dealer.SigningKey,
				&message.DisputeUpdate{Signed: signed, Recipients: recipients,
					Approval: protocoltest.ApproveRunner(f.Genesis, descriptor, 0)})
			f.SendMessage(f.Genesis.Referees[1].Key, dealer.SigningKey,
				&message.SessionConfirmation{SessionQuery: message.SessionQuery{SessionID: descriptor.SessionID,
					OpenIndex: descriptor.OpenIndex}})
		}
		f.Loop.Advance(time.Second)
	}
	collected := make([]protocol.IndexSet, len(descriptor.Members))
	for _, submission := range refereetest.ListSent[*message.JustificationSubmission](f.Cluster) {
		receipt := &submission.Justification.Receipt
		collected[receipt.Dealer-1] |= receipt.Recipients
	}
	for _, recipients := range collected {
		f.RequireEqual("the number of a dealer's encrypted shares", recipients.Count(),
			len(descriptor.Members)-int(descriptor.Threshold))
	}
}
