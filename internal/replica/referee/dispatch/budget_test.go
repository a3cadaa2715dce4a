package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestDraftsOfAClosedSessionAreMetered(t *testing.T) {
	const requestCount = 200
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { dropSessionMessages(c, m) }
	c.CreateKeys(c.Leader, 1)
	valid := c.GetLatestDraft()
	// Another descriptor with the same session ID makes the verifier forget its signature.
	reset := &message.KeyVerificationRequest{Descriptor: valid.Descriptor, Draft: valid.Draft}
	reset.Descriptor.OpenIndex += 1000
	c.Loop.Advance(time.Second)
	c.Sent = nil
	for range requestCount {
		c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(), reset)
		c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(), valid)
		c.Loop.Advance(2 * refereetest.NetworkDelay)
	}
	signed := slices.DeleteFunc(refereetest.ListSent[*message.KeyVerification](c), func(r *message.KeyVerification) bool {
		return r.Signature == signature.Signature{}
	})
	if len(signed) == 0 || len(signed) > requestCount*3/4 {
		t.Fatalf("%d of %d drafts were verified, expected only a burst", len(signed), requestCount)
	}
}
