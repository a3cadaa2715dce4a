package state

import (
	"crypto/aes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// rankIndexMask selects the bits of a rank that hold the operator's index. It exceeds protocol.MaxPoolSize.
	rankIndexMask = 1<<24 - 1
	// firstRangeCount is the least expected number of operators in the first pass of a ranking.
	firstRangeCount = 64
)

// deriveRankingSeed returns a key's seed after redrawCount requests of its tenant, from the VRF output of the session
// that creates the key.
func deriveRankingSeed(output *[64]byte, redrawCount uint64) protocol.Digest {
	return protocol.ComputeDigest("ranking", output[:], binary.AppendUvarint(nil, redrawCount))
}

// rankOperators orders operators by a pseudorandom function of seed and their tickets. Unlike in a shuffle, the order
// of two operators does not depend on the others, so nobody gets another draw by joining or leaving.
func rankOperators(seed protocol.Digest, operators []*Operator) iter.Seq[*Operator] {
	block, _ := aes.NewCipher(seed[:]) // The only error is for an invalid key size.
	rangeSize := math.MaxUint64 / uint64(max(len(operators)/firstRangeCount, 1))
	return func(yield func(*Operator) bool) {
		var encrypted [aes.BlockSize]byte
		ranks := make([]uint64, 0, 2*firstRangeCount)
		// A draw rarely needs the second pass, so it neither stores nor sorts the ranks of the whole pool.
		for _, isFirstPass := range [...]bool{true, false} {
			ranks = ranks[:0]
			for index, operator := range operators {
				block.Encrypt(encrypted[:], operator.Ticket[:aes.BlockSize])
				rank := binary.BigEndian.Uint64(encrypted[:])&^rankIndexMask | uint64(index)
				if (rank <= rangeSize) == isFirstPass {
					ranks = append(ranks, rank)
				}
			}
			slices.Sort(ranks)
			for _, rank := range ranks {
				if !yield(operators[rank&rankIndexMask]) {
					return
				}
			}
		}
	}
}
