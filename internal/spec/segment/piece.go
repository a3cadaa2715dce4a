package segment

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// maxPathSize is the size of an inclusion path among MaxWitnessCount leaves.
const maxPathSize = 6 * tlog.HashSize

// Piece is the part of a segment that one witness stores.
type Piece struct {
	// Index is that of the witness in its set, from 0.
	Index uint8
	Data  []byte
	// Path proves that Header.PieceRoot contains Data at Index.
	Path record.Proof
}

// Transcode implements wire.Value.
func (p *Piece) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	c.Bytes(&p.Data, MaxPieceSize)
	c.Bytes((*[]byte)(&p.Path), maxPathSize)
}

// VerifyPiece checks that the header is valid and commits to piece.
func (h *Header) VerifyPiece(piece *Piece) error {
	if err := h.Validate(); err != nil {
		return err
	}
	if len(piece.Data) != h.GetPieceSize() {
		return fmt.Errorf("piece %d has %d bytes, expected %d", piece.Index, len(piece.Data), h.GetPieceSize())
	}
	tree := record.Checkpoint{Size: uint64(h.PieceCount), Root: h.PieceRoot}
	if tree.VerifyInclusion(uint64(piece.Index), piece.Data, piece.Path) != nil {
		return fmt.Errorf("the segment from size %d to %d does not contain this piece at index %d", h.Start.Size,
			h.End.Size, piece.Index)
	}
	return nil
}

// buildTree returns the RFC 9162 Merkle tree hash of leaves, and appends to each of paths the inclusion path of the
// leaf with the same index.
func buildTree(leaves []tlog.Hash, paths [][]tlog.Hash) tlog.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	leftCount := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := buildTree(leaves[:leftCount], paths[:leftCount]), buildTree(leaves[leftCount:], paths[leftCount:])
	for index := range paths {
		sibling := left
		if index < leftCount {
			sibling = right
		}
		paths[index] = append(paths[index], sibling)
	}
	return tlog.NodeHash(left, right)
}
