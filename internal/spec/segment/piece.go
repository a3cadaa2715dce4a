package segment

import (
	"crypto/sha256"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// maxPathSize is the size of an inclusion path among MaxWitnessCount leaves.
const maxPathSize = 6 * tlog.HashSize

// Piece is the part of a segment that one witness stores.
type Piece struct {
	// Index is that of the witness in its set, from 0.
	Index uint8
	// WitnessKey is the signing key of that witness. A witness must refuse a piece with another key: a replica could
	// otherwise collect acknowledgements for copies of one piece, which do not decode.
	WitnessKey signature.PublicKey
	Data       []byte
	// Path proves that Header.PieceRoot contains WitnessKey and Data at Index.
	Path record.Proof
}

// Transcode implements wire.Value.
func (p *Piece) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	c.Fixed(p.WitnessKey[:])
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
	leaf := encodeLeaf(piece.WitnessKey, sha256.Sum256(piece.Data))
	if tree.VerifyInclusion(uint64(piece.Index), leaf, piece.Path) != nil {
		return fmt.Errorf("the segment from size %d to %d does not contain this piece at index %d", h.Start.Size,
			h.End.Size, piece.Index)
	}
	return nil
}

func encodeLeaf(witnessKey signature.PublicKey, dataHash [sha256.Size]byte) []byte {
	return append(witnessKey[:], dataHash[:]...)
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
