package frost

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestBatchAcceptsExactlyTheValidPartials(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for seed := range 8 { // The seeds cover both signs of the key and of the group nonce.
			f := newFixture(g, seed, 3, 2, 5, 31)
			f.addTorsion()
			session, p := f.buildSession(), f.signPartials()
			addOffset := func(partial []byte, offset group.Scalar) []byte {
				return g.NewScalar().Add(requireValue(g.DecodeScalar(partial)), offset).Append(nil)
			}
			one := g.NewScalar().SetUint64(1)
			canceling := [][]byte{addOffset(p[0], one), addOffset(p[1], g.NewScalar().Negate(one)), p[2]}
			requireValue(session.AggregatePartials(canceling))
			for _, valid := range [][][]byte{p, {p[0], nil, p[2]}, {nil, nil, nil}} {
				if !session.VerifyPartials(valid) {
					t.Errorf("seed %d: the batch refused %x", seed, valid)
				}
			}
			for _, invalid := range [][][]byte{canceling, {p[1], p[0], p[2]}, {nil, nil, p[0]}, p[:2], {{}, p[1], p[2]},
				{p[0], p[1], bytes.Repeat([]byte{255}, PartialSize)}} {
				if session.VerifyPartials(invalid) {
					t.Errorf("seed %d: the batch accepted %x", seed, invalid)
				}
			}
		}
	})
}
