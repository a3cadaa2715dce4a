package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A signer that reuses one nonce gives all of its signatures the same first 32 bytes.
func TestAdmissionsWithOneSignatureNonceAreRankedIndependently(t *testing.T) {
	const poolSize, colludingCount, committeeSize, maxSeatCount = 300, 21, 31, 10
	operators := make([]*Operator, poolSize)
	for id := range operators {
		key := protocoltest.NewKey(fmt.Sprint(id))
		stored := &Operator{ID: protocol.OperatorID(id)}
		stored.SigningKey, stored.Approvals = key.GetPublicKey(), []protocol.Approval{{Signature: key.Sign([32]byte{})}}
		if id < colludingCount {
			clear(stored.Approvals[0].Signature[:32])
		}
		operators[id] = new(Operator)
		if err := wire.Decode(wire.Encode(stored), operators[id]); err != nil {
			t.Fatal(err)
		}
	}
	for drawIndex := range uint64(200) {
		committee := slices.Collect(rankOperators(deriveRankingSeed(new([64]byte), drawIndex), operators))[:committeeSize]
		colluding := slices.DeleteFunc(committee, func(member *Operator) bool { return member.ID >= colludingCount })
		if len(colluding) > maxSeatCount {
			t.Errorf("draw %d has %d colluding members, expected at most %d", drawIndex, len(colluding), maxSeatCount)
		}
	}
}
