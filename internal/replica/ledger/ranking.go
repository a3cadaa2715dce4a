package ledger

import (
	"container/heap"
	"crypto/aes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// rankIndexMask selects the bits of a rank that hold the operator's index. It exceeds protocol.MaxPoolSize.
const rankIndexMask = 1<<24 - 1

// deriveRankingSeed returns a key's seed after redrawCount requests of its tenant, from the VRF output of the session
// that creates the key.
func deriveRankingSeed(output *[64]byte, redrawCount uint64) protocol.Digest {
	return protocol.ComputeDigest("ranking", output[:], binary.AppendUvarint(nil, redrawCount))
}

// rankOperators orders operators by a pseudorandom function of seed and their tickets. Unlike in a shuffle, the order
// of two operators does not depend on the others, so nobody gets another draw by joining or leaving.
func rankOperators(seed protocol.Digest, operators []*Operator) iter.Seq[*Operator] {
	block, _ := aes.NewCipher(seed[:]) // The only error is for an invalid key size.
	ranking := make(rankHeap, len(operators))
	var encrypted [aes.BlockSize]byte
	for index, operator := range operators {
		block.Encrypt(encrypted[:], operator.Ticket[:aes.BlockSize])
		ranking[index] = binary.BigEndian.Uint64(encrypted[:])&^rankIndexMask | uint64(index)
	}
	heap.Init(&ranking)
	return func(yield func(*Operator) bool) {
		remaining := slices.Clone(ranking)
		for len(remaining) > 0 && yield(operators[remaining[0]&rankIndexMask]) {
			heap.Pop(&remaining)
		}
	}
}

// rankHeap implements heap.Interface, so that a draw does not sort the whole pool.
type rankHeap []uint64

func (h *rankHeap) Len() int           { return len(*h) }
func (h *rankHeap) Less(i, j int) bool { return (*h)[i] < (*h)[j] }
func (h *rankHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *rankHeap) Push(rank any)      { *h = append(*h, rank.(uint64)) }

func (h *rankHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
