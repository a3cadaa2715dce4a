package frost

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeHex(text string) []byte { return requireValue(hex.DecodeString(text)) }

func decodeScalar(g group.Group, text string) group.Scalar {
	return requireValue(g.DecodeScalar(decodeHex(text)))
}

var testGroups = []group.Group{group.Ed25519Group, group.Secp256k1Group}

func runOnGroups(t *testing.T, test func(*testing.T, group.Group)) {
	for _, g := range testGroups {
		t.Run(g.GetID().String(), func(t *testing.T) { test(t, g) })
	}
}

func deriveScalar(g group.Group, labels ...any) group.Scalar {
	return g.ReduceScalar(hashPrefixed(fmt.Sprintln(labels...)))
}

// fixture is a seeded signing attempt after its first round.
type fixture struct {
	polynomial vss.Polynomial
	tweaks     []Tweak
	key        *Key
	signers    []Signer
	nonces     []SecretNonce
	message    []byte
}

// newFixture applies seed%4 tweaks on secp256k1. The higher bits of seed select their modes.
func newFixture(g group.Group, seed, threshold int, indices ...int) *fixture {
	f := &fixture{message: hashPrefixed("message")[:seed%64]}
	for i := range threshold {
		f.polynomial = append(f.polynomial, deriveScalar(g, "coefficient", seed, i))
	}
	if g.GetID() == group.Secp256k1 {
		for i := range seed % 4 {
			value := deriveScalar(g, "tweak", seed, i).Append(nil)
			f.tweaks = append(f.tweaks, Tweak{[32]byte(value), seed>>(2+i)&1 == 1})
		}
	}
	f.key = requireValue(NewKey(g, f.polynomial.Commit(g), f.tweaks...))
	for _, index := range indices {
		secret, public := commitNonce(g,
			nonceScalars{deriveScalar(g, "hiding", seed, index), deriveScalar(g, "binding", seed, index)})
		f.signers, f.nonces = append(f.signers, Signer{index, public}), append(f.nonces, secret)
	}
	return f
}

func (f *fixture) buildSession() *Session {
	return requireValue(NewSession(f.key, f.signers, f.message))
}

func (f *fixture) signPartial(sliceIndex int) ([]byte, error) {
	index := f.signers[sliceIndex].Index
	return f.buildSession().SignPartial(index, f.polynomial.Evaluate(f.key.group, index), f.nonces[sliceIndex])
}

func (f *fixture) signPartials() (partials [][]byte) {
	for index := range f.signers {
		partials = append(partials, requireValue(f.signPartial(index)))
	}
	return partials
}

// cancelNonces replaces the last signer's nonce with the negated sum of the others.
func (f *fixture) cancelNonces() {
	g, last := f.key.group, len(f.signers)-1
	hiding, binding := g.NewPoint(), g.NewPoint()
	for _, nonce := range f.buildSession().nonces[:last] {
		hiding.Subtract(hiding, nonce.hiding)
		binding.Subtract(binding, nonce.binding)
	}
	f.signers[last].Nonce = PublicNonce{Points: binding.Append(hiding.Append(nil))}
}

// addTorsion selects other wire encodings of all Ed25519 nonces. It leaves the hints stale.
func (f *fixture) addTorsion() {
	if f.key.group.GetID() != group.Ed25519 {
		return
	}
	torsion := requireValue(new(edwards25519.Point).SetBytes(decodeHex(orderEightPoint)))
	for _, signer := range f.signers {
		for encoded := range slices.Chunk(signer.Nonce.Points, 32) {
			point := requireValue(new(edwards25519.Point).SetBytes(encoded))
			copy(encoded, point.Add(point, torsion).Bytes())
		}
	}
}

const orderEightPoint = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"

// mutation modifies a fixture with a threshold of three and three signers.
type mutation struct {
	name  string
	apply func(*fixture)
}

// acceptedMutations leave a session in which the first signer can sign.
var acceptedMutations = []mutation{
	{"canceling nonce", (*fixture).cancelNonces},
	{"torsion components", (*fixture).addTorsion},
	{"copied nonce", func(f *fixture) { f.signers[1].Nonce = f.signers[0].Nonce }},
	{"wrong hints", func(f *fixture) { f.signers[0].Nonce.Hints = f.signers[1].Nonce.Hints }},
}

// refusedMutations make NewSession fail.
var refusedMutations = []mutation{
	{"too few signers", func(f *fixture) { f.signers = f.signers[:2] }},
	{"index zero", func(f *fixture) { f.signers[0].Index = 0 }},
	{"index above the limit", func(f *fixture) { f.signers[2].Index = MaxSignerIndex + 1 }},
	{"duplicate index", func(f *fixture) { f.signers[2].Index = f.signers[1].Index }},
	{"descending indices", func(f *fixture) { slices.Reverse(f.signers) }},
	{"empty nonce", func(f *fixture) { f.signers[1].Nonce = PublicNonce{} }},
	{"oversize nonce", func(f *fixture) { f.signers[1].Nonce.Points = slices.Repeat(f.signers[1].Nonce.Points, 2) }},
	{"identity nonce", func(f *fixture) { copy(f.signers[1].Nonce.Points, f.key.group.NewPoint().Append(nil)) }},
	{"small-order encoding", func(f *fixture) { copy(f.signers[1].Nonce.Points, decodeHex(orderEightPoint)) }},
}
