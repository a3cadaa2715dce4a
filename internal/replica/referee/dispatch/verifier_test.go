package dispatch_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestVerifierChecksEveryPartOfADisputedDraft(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { dropSessionMessages(c, m) }
	c.CreateKeys(c.Leader, 1)
	valid := c.GetLatestDraft()
	session := protocoltest.Require(protocol.NewSession(&valid.Descriptor))
	header := &valid.Dealings[0].Header
	dealerKey := protocoltest.NewKey(c.Genesis.Operators[session.GetDealer(header.Dealer).Operator].Name)
	type request = message.KeyVerificationRequest
	for name, change := range map[string]func(*request){
		"nothing": func(*request) {},
		"a share of a member that accepted": func(r *request) {
			body, member := r.Dealings[0].Body, int(r.Draft.Dispute.Acknowledgements[0].Member)
			body[len(body)-(len(session.Members)-member+1)*group.ScalarSize] ^= 1
		},
		"a signed encryption": func(r *request) {
			justification := &r.Justifications[0]
			justification.Encryption[len(justification.Encryption)-group.ScalarSize] ^= 1
			justification.Signature = dealerKey.Sign(session.ComputeJustificationDigest(header, justification))
		},
		"a signed receipt": func(r *request) {
			receipt := &r.Draft.Dispute.Receipts[0]
			receipt.PadTags[0] ^= 1
			receipt.Signature = dealerKey.Sign(session.ComputeReceiptDigest(header, receipt))
		},
		"an acknowledgement":   func(r *request) { r.Draft.Dispute.Acknowledgements[0].Signature[40] ^= 1 },
		"a header's signature": func(r *request) { r.Dealings[0].Header.Signature[40] ^= 1 },
		"the dealings":         func(r *request) { r.Dealings = r.Dealings[1:] },
		"the justifications":   func(r *request) { r.Justifications = r.Justifications[1:] },
		"the receipts":         func(r *request) { r.Draft.Dispute.Receipts = nil },
		"the qualified set":    func(r *request) { r.Draft.Qualified = 0 },
	} {
		changed := protocoltest.Require(message.Decode(message.Append(nil, valid))).(*request)
		change(changed)
		// Another descriptor with the same session ID makes the verifier forget the previous case.
		reset := &request{Descriptor: valid.Descriptor, Draft: valid.Draft}
		reset.Descriptor.OpenIndex++
		c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(), reset)
		c.Loop.Advance(time.Second)
		c.Sent = nil
		c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(), changed)
		c.Loop.Advance(100 * time.Millisecond)
		response := refereetest.ListSent[*message.KeyVerification](c)[0]
		if isSigned := response.Signature != (signature.Signature{}); isSigned != (name == "nothing") {
			t.Errorf("isSigned is %t after a change of %s", isSigned, name)
		}
	}
}
