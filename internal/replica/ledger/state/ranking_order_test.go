package state

import (
	"bytes"
	"crypto/aes"
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newRankedOperators(poolSize int) (operators []*Operator) {
	for id := range poolSize {
		operator := &Operator{ID: protocol.OperatorID(id), Epochs: []*Epoch{{}},
			Ticket: protocol.ComputeDigest("ticket", fmt.Append(nil, id))}
		operator.FailureDomain = fmt.Sprint(id % 10)
		operators = append(operators, operator)
	}
	return operators
}

func TestRankingEqualsASortOfTheEncryptedTickets(t *testing.T) {
	for _, poolSize := range []int{0, 1, firstRangeCount, 2 * firstRangeCount, 3000} {
		operators, seed := newRankedOperators(poolSize), deriveRankingSeed(new([64]byte), uint64(poolSize))
		block := protocoltest.Require(aes.NewCipher(seed[:]))
		computeRank := func(operator *Operator) []byte {
			encrypted := make([]byte, aes.BlockSize)
			block.Encrypt(encrypted, operator.Ticket[:aes.BlockSize])
			return encrypted[:5]
		}
		expected := slices.SortedStableFunc(slices.Values(operators), func(a, b *Operator) int {
			return bytes.Compare(computeRank(a), computeRank(b))
		})
		if !slices.Equal(slices.Collect(rankOperators(seed, operators)), expected) {
			t.Errorf("the ranking of %d operators differs from the sorted order", poolSize)
		}
	}
}

func BenchmarkRankCommittee(b *testing.B) {
	for _, poolSize := range []int{300, 3000} {
		pool := &DrawPool{Operators: newRankedOperators(poolSize), CommitteeSize: 31, domainLimit: 10}
		b.Run(fmt.Sprint(poolSize), func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				pool.rankCommittee(&[64]byte{byte(index), byte(index >> 8)})
			}
		})
	}
}
