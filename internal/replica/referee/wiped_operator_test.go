package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestWipedOperatorSkipsSupersededGenerations(t *testing.T) {
	const keyCount, reshareCount = 40, 3
	c := refereetest.StartCluster(t, refereetest.Options{})
	for index := range keyCount {
		vaultID := fmt.Sprint("vault-", index)
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 5*time.Second))
		for generation := range uint32(reshareCount) {
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, vaultID, generation), 5*time.Second))
		}
	}
	c.Loop.Advance(2 * time.Second)
	c.EmptyDataDirectory(0)
	c.Sent = nil
	c.Loop.Advance(25 * time.Second) // Two audits find nothing missing.
	c.RestartOperator(0)
	c.Loop.Advance(25 * time.Second)

	firstBatchCount, laterCount, supersededCount := 0, 0, 0
	for _, m := range c.Sent {
		batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch)
		if !isBatch || m.To != c.Genesis.Operators[0].SigningKey {
			continue
		}
		for _, claim := range protocoltest.Require(batch.DecodeClaims()) {
			if batch.Request.HistorySize == 0 {
				firstBatchCount++
			} else if laterCount++; claim.Descriptor.Generation < reshareCount {
				supersededCount++
			}
		}
	}
	c.RequireEqual("the count of superseded outcomes after the first batch", supersededCount, 0)
	if firstBatchCount > keyCount || laterCount < keyCount/2 {
		t.Errorf("the first batch has %d outcomes and the later ones %d, expected most of the %d keys in those",
			firstBatchCount, laterCount, keyCount)
	}
	c.RequireEqual("the share count", int(c.Operators[0].GetStatus().ShareCount), keyCount)
	for index := range keyCount {
		publicKey := c.GetKey(c.Leader, fmt.Sprint("vault-", index)).Record.PublicKey
		c.RequireSharing(c.ExportShares(publicKey), publicKey, reshareCount, len(c.Operators))
	}
}
