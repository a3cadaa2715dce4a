package frost

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestNoncesAreRandom(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		points := map[string]bool{}
		for range 10 {
			_, public := GenerateNonce(rand.Reader, g, deriveScalar(g, "share"))
			if err := public.CheckEncoding(g); err != nil {
				t.Fatal(err)
			}
			for point := range slices.Chunk(public.Points, g.GetPointSize()) {
				points[string(point)] = true
			}
		}
		if len(points) != 20 {
			t.Errorf("distinct point count is %d, expected 20", len(points))
		}
	})
}

func TestNonceCopiesSignOnce(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		f := newFixture(g, 1, 2, 1, 2)
		var partialCount atomic.Int32
		var signers sync.WaitGroup
		for range 8 {
			signers.Go(func() {
				if _, err := f.signPartial(0); err == nil {
					partialCount.Add(1)
				} else if !errors.Is(err, ErrNonceUsed) {
					t.Error(err)
				}
			})
		}
		signers.Wait()
		if partialCount.Load() != 1 {
			t.Errorf("one nonce signed %d times", partialCount.Load())
		}
	})
}

func TestEveryUseErasesNonce(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for _, use := range []mutation{
			{"signature", func(f *fixture) { requireValue(f.signPartial(0)) }},
			{"refusal", func(f *fixture) { _, _ = f.buildSession().SignPartial(9, g.NewScalar(), f.nonces[0]) }},
			{"erasure", func(f *fixture) { f.nonces[0].EraseSecret() }},
		} {
			f, secret := newFixture(g, 1, 2, 1, 2), nonceScalars{deriveScalar(g, 1), deriveScalar(g, 2)}
			f.nonces[0], f.signers[0].Nonce = commitNonce(g, secret)
			use.apply(f)
			if !secret.hiding.IsZero() || !secret.binding.IsZero() {
				t.Errorf("%s: the scalars were not overwritten", use.name)
			}
			if _, err := f.signPartial(0); !errors.Is(err, ErrNonceUsed) {
				t.Errorf("%s: the second use returned %v", use.name, err)
			}
		}
	})
}

func TestSubstitutedNonceIsRefused(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		size, otherGroup := g.GetPointSize(), testGroups[1-slices.Index(testGroups, g)]
		for _, substitution := range []mutation{
			{"hiding", func(f *fixture) { copy(f.signers[0].Nonce.Points[:size], f.signers[1].Nonce.Points) }},
			{"binding", func(f *fixture) { copy(f.signers[0].Nonce.Points[size:], f.signers[1].Nonce.Points) }},
			{"curve", func(f *fixture) { f.nonces[0], _ = GenerateNonce(rand.Reader, otherGroup, otherGroup.NewScalar()) }},
		} {
			f := newFixture(g, 1, 2, 1, 2)
			substitution.apply(f)
			if _, err := f.signPartial(0); !errors.Is(err, ErrNonceMismatch) {
				t.Errorf("%s: error is %v", substitution.name, err)
			}
		}
	})
}

func TestNonceIsUnprintable(t *testing.T) {
	nonce := newFixture(group.Ed25519Group, 1, 1, 1).nonces[0]
	// fmt calls no method of an unexported field.
	printed := fmt.Sprintf("%#v %x %+v", nonce, &nonce, struct{ field SecretNonce }{nonce})
	if !regexp.MustCompile(`^(\[redacted nonce\] ){2}{field:{unused:0x[0-9a-f]+}}$`).MatchString(printed) {
		t.Errorf("the nonce prints as %s", printed)
	}
}
