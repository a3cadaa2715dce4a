package referee_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestMembersGetTheRunnersHints(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	c.Loop.Advance(2 * time.Second)
	key := c.GetKey(c.Leader, "vault")
	g := protocoltest.Require(group.Get(key.Descriptor.Curve))
	_, expected := group.AppendHintedPoints(nil, protocoltest.Require(group.DecodePoints(g, key.Record.Commitments)))
	hintedCount := 0
	for _, batch := range refereetest.ListSent[*message.CertifiedOutcomeBatch](c) {
		for _, claim := range protocoltest.Require(batch.DecodeClaims()) {
			// The offset has changed the first commitment, whose hint no member uses.
			if claim.Omitted != nil && bytes.HasSuffix(claim.Hints, expected[group.HintSize:]) {
				hintedCount++
			}
		}
	}
	c.RequireEqual("the number of claims with hints", hintedCount, len(key.Descriptor.Members))
}
