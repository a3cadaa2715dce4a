package segment_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

func TestPiecesThatWereNotKeptAreComputedAgain(t *testing.T) {
	keys := segment.DeriveKeys(protocol.Secret{1})
	header := segment.Header{Start: segment.Boundary{Size: 1}, End: segment.Boundary{Size: 2}}
	for _, witnessCount := range []int{31, 40, 63} {
		quorum, witnessKeys := segment.NewQuorum(witnessCount, 10), make([]signature.PublicKey, witnessCount)
		for _, size := range []int{1, 9*4096 - 40, 9*4096 - 39, 200_001} {
			for _, kept := range []protocol.IndexSet{0, 0x1111_1111_1111_1111} {
				plaintext := generatePlaintext(size)
				encoded := keys.EncodeForWitnesses(header, quorum, witnessKeys, plaintext, kept)
				var pieces []*segment.Piece
				for index := witnessCount - 1; index >= 0; index-- {
					pieces = append(pieces, encoded.GetPiece(index))
					if err := encoded.Header.VerifyPiece(encoded.GetPiece(index)); err != nil {
						t.Fatalf("%d bytes for %d witnesses with kept %x: %v", size, witnessCount, kept, err)
					}
				}
				if decoded, err := keys.Decode(&encoded.Header, pieces); err != nil || !bytes.Equal(decoded, plaintext) {
					t.Fatalf("the parity of %d bytes for %d witnesses decodes to other bytes, error %v", size, witnessCount, err)
				}
			}
		}
	}
}
