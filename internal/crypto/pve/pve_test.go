package pve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

var (
	edwardsScheme    = Scheme{Group: group.Ed25519Group, KeyGroup: group.Ed25519Group}
	crossCurveScheme = Scheme{Group: group.Secp256k1Group, KeyGroup: group.Ed25519Group}
	allSchemes       = []Scheme{edwardsScheme, {group.Secp256k1Group, group.Secp256k1Group}, crossCurveScheme}
)

func formatScheme(scheme Scheme) string {
	if scheme.isCrossCurve() {
		return "cross-curve"
	}
	return scheme.Group.GetID().String()
}

func runPerScheme(t *testing.T, test func(t *testing.T, scheme Scheme)) {
	for _, scheme := range allSchemes {
		t.Run(formatScheme(scheme), func(t *testing.T) {
			t.Parallel()
			test(t, scheme)
		})
	}
}

// fixture is a dealer and the secret keys of its recipients.
type fixture struct {
	statement *Statement
	keys      []group.Scalar
	shares    []group.Scalar
	random    *rand.ChaCha8
}

func drawScalar(g group.Group, random *rand.ChaCha8) group.Scalar {
	var wide [64]byte
	_, _ = random.Read(wide[:])
	return g.ReduceScalar(&wide)
}

// newFixture returns the same recipient keys for every seed.
func newFixture(scheme Scheme, seed byte, recipientCount int) *fixture {
	g := scheme.Group
	f := &fixture{random: rand.NewChaCha8([32]byte{1, seed})}
	polynomial := make(vss.Polynomial, 21)
	for i := range polynomial {
		polynomial[i] = drawScalar(g, f.random)
	}
	f.statement = &Statement{Scheme: scheme, Label: []byte{seed}, Commitments: polynomial.Commit(g)}
	keySource := rand.NewChaCha8([32]byte{2})
	for i := range recipientCount {
		key, index := drawScalar(scheme.KeyGroup, keySource), 3*i+2
		f.keys = append(f.keys, key)
		f.shares = append(f.shares, polynomial.Evaluate(g, index))
		f.statement.Indices = append(f.statement.Indices, index)
		f.statement.Keys = append(f.statement.Keys, scheme.KeyGroup.NewPoint().MultiplyBase(key))
	}
	return f
}

func (f *fixture) encryptShares(t testing.TB) []byte {
	t.Helper()
	encoded, err := Encrypt(f.statement, f.shares, f.random)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func (f *fixture) requireValid(t testing.TB, encoded []byte) *Ciphertext {
	t.Helper()
	ciphertext, err := verifyProof(f.statement, encoded)
	if err != nil {
		t.Fatal(err)
	}
	return ciphertext
}

func requireInvalidProof(t *testing.T, description string, s *Statement, encoded []byte) {
	t.Helper()
	if _, err := verifyProof(s, encoded); !errors.Is(err, ErrInvalidProof) {
		t.Fatalf("%s: Verify returned %v, expected ErrInvalidProof", description, err)
	}
}

func (f *fixture) requireShare(
	t testing.TB, ciphertext *Ciphertext, recipient, dealerCount int, expected group.Scalar,
) {
	t.Helper()
	share, err := Decrypt(t.Context(), f.statement.Scheme, f.keys[recipient], ciphertext.Randomizers,
		ciphertext.Chunks[recipient], dealerCount, len(f.keys))
	if err != nil {
		t.Fatal(err)
	}
	if !share.Equal(expected) {
		t.Fatalf("recipient %d decrypted an incorrect share", recipient)
	}
}

func addCiphertext(sum, addend *Ciphertext) *Ciphertext {
	if sum == nil {
		return addend
	}
	for j := range ChunkCount {
		sum.Randomizers[j].Add(sum.Randomizers[j], addend.Randomizers[j])
		for i, chunks := range sum.Chunks {
			chunks[j].Add(chunks[j], addend.Chunks[i][j])
		}
	}
	return sum
}

func TestRoundTrip(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		for _, recipientCount := range []int{1, 10, 31} {
			f := newFixture(scheme, 1, recipientCount)
			encoded := f.encryptShares(t)
			if expected := scheme.GetEncodedSize(recipientCount); len(encoded) != expected {
				t.Fatalf("encoding has %d bytes, expected %d", len(encoded), expected)
			}
			last := recipientCount - 1
			f.requireShare(t, f.requireValid(t, encoded), last, 1, f.shares[last])
		}
	})
}

func TestMaxRecipientCountVerifies(t *testing.T) {
	f := newFixture(edwardsScheme, 1, MaxRecipientCount)
	f.requireValid(t, f.encryptShares(t))
}

func TestExtremeSharesRoundTrip(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		for _, value := range []int64{-1, 1, 1<<chunkBits - 1, 1 << chunkBits} {
			f := newFixture(scheme, 1, 1)
			f.shares[0] = convertInteger(g, value)
			f.statement.Commitments = vss.Polynomial(f.shares).Commit(g)
			f.requireShare(t, f.requireValid(t, f.encryptShares(t)), 0, 1, f.shares[0])
		}
	})
}

func TestSumOverDealersDecrypts(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		const dealerCount = 31
		var sum *Ciphertext
		expected := g.NewScalar()
		for dealer := range byte(dealerCount) {
			f := newFixture(scheme, dealer, 2)
			sum = addCiphertext(sum, f.requireValid(t, f.encryptShares(t)))
			expected.Add(expected, f.shares[1])
		}
		newFixture(scheme, 0, 2).requireShare(t, sum, 1, dealerCount, expected)
	})
}

// An honest prover that fails verification would be ejected.
func TestHonestProofAlwaysVerifies(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		f := newFixture(edwardsScheme, rapid.Byte().Draw(rt, "seed"), rapid.IntRange(1, 4).Draw(rt, "recipientCount"))
		if _, err := verifyProof(f.statement, f.encryptShares(t)); err != nil {
			rt.Fatal(err)
		}
	})
}

// The verifier forms the public shares in two ways, depending on the number of recipients.
func TestWrongShareIsRejectedForEachRecipientCount(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		for recipientCount := 1; recipientCount <= maxEvaluatedRecipientCount+1; recipientCount++ {
			f := newFixture(scheme, 1, recipientCount)
			f.requireValid(t, f.encryptShares(t))
			share := f.shares[recipientCount-1]
			share.Add(share, scheme.Group.NewScalar().SetUint64(1))
			requireInvalidProof(t, fmt.Sprintf("%d recipients", recipientCount), f.statement, f.encryptShares(t))
		}
	})
}

func TestTamperedEncodingIsRejected(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		f := newFixture(scheme, 1, 2)
		encoded := f.encryptShares(t)
		// A stride below the size of a point or scalar alters every one of them.
		for offset := 0; offset < len(encoded); offset += 29 {
			tampered := bytes.Clone(encoded)
			tampered[offset] ^= 1 << (offset % 8)
			requireInvalidProof(t, fmt.Sprintf("bit flip at offset %d", offset), f.statement, tampered)
		}
		requireInvalidProof(t, "truncated", f.statement, encoded[:len(encoded)-1])
		requireInvalidProof(t, "extended", f.statement, append(encoded, 0))
	})
}

func TestProofIsBoundToStatement(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		encoded := newFixture(scheme, 1, 2).encryptShares(t)
		for description, mutate := range map[string]func(*Statement){
			"label":      func(s *Statement) { s.Label = []byte("other") },
			"commitment": func(s *Statement) { s.Commitments[20].Negate(s.Commitments[20]) },
			"index":      func(s *Statement) { s.Indices[0] = 9 },
			"key order":  func(s *Statement) { slices.Reverse(s.Keys) },
			"recipients": func(s *Statement) { s.Keys, s.Indices = s.Keys[:1], s.Indices[:1] },
		} {
			statement := newFixture(scheme, 1, 2).statement
			mutate(statement)
			requireInvalidProof(t, description, statement, encoded)
		}
	})
}

func TestIncorrectSharesAreRejected(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		f, one := newFixture(scheme, 1, 3), g.NewScalar().SetUint64(1)
		f.shares[0].Add(f.shares[0], one)
		requireInvalidProof(t, "one incorrect share", f.statement, f.encryptShares(t))
		f.shares[1].Subtract(f.shares[1], one)
		requireInvalidProof(t, "errors that sum to zero", f.statement, f.encryptShares(t))
	})
}

func TestInvalidStatementIsNotAnInvalidProof(t *testing.T) {
	g := group.Ed25519Group
	for description, mutate := range map[string]func(*Statement){
		"no recipients":  func(s *Statement) { s.Keys, s.Indices = nil, nil },
		"missing key":    func(s *Statement) { s.Keys = s.Keys[:1] },
		"no commitments": func(s *Statement) { s.Commitments = nil },
		"index zero":     func(s *Statement) { s.Indices[0] = 0 },
		"repeated index": func(s *Statement) { s.Indices[0] = s.Indices[1] },
		"identity key":   func(s *Statement) { s.Keys[0] = g.NewPoint() },
	} {
		f := newFixture(edwardsScheme, 1, 2)
		mutate(f.statement)
		_, encryptErr := Encrypt(f.statement, f.shares, f.random)
		_, verifyErr := verifyProof(f.statement, nil)
		if !errors.Is(encryptErr, ErrInvalidStatement) || !errors.Is(verifyErr, ErrInvalidStatement) {
			t.Errorf("%s: received %v and %v, expected ErrInvalidStatement", description, encryptErr, verifyErr)
		}
	}
}

func TestRepeatedSeedGivesDistinctRandomizers(t *testing.T) {
	f := newFixture(edwardsScheme, 1, 2)
	var randomizers [2][]byte
	for i := range randomizers {
		f.random, f.statement.Label = rand.NewChaCha8([32]byte{}), []byte{byte(i)}
		randomizers[i] = f.encryptShares(t)[:32]
	}
	if bytes.Equal(randomizers[0], randomizers[1]) {
		t.Fatal("two statements share a randomizer")
	}
}

func TestDecryptStopsOnCancellation(t *testing.T) {
	f := newFixture(edwardsScheme, 1, 2)
	ciphertext := f.requireValid(t, f.encryptShares(t))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Decrypt(ctx, edwardsScheme, f.keys[0], ciphertext.Randomizers, ciphertext.Chunks[1], 31,
		2); !errors.Is(err, context.Canceled) {
		t.Fatalf("Decrypt returned %v, expected context.Canceled", err)
	}
}

func FuzzVerify(f *testing.F) {
	var fixtures []*fixture
	var valid [][]byte
	for i, scheme := range allSchemes {
		fixtures = append(fixtures, newFixture(scheme, 1, 1))
		valid = append(valid, fixtures[i].encryptShares(f))
		f.Add(valid[i])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for i := range fixtures {
			if _, err := verifyProof(fixtures[i].statement, encoded); (err == nil) != bytes.Equal(encoded, valid[i]) {
				t.Fatalf("Verify returned %v for %x", err, encoded)
			}
		}
	})
}

func BenchmarkJustification(b *testing.B) {
	for _, scheme := range allSchemes {
		for _, recipientCount := range []int{1, 10} {
			f := newFixture(scheme, 1, recipientCount)
			encoded := f.encryptShares(b)
			ciphertext := f.requireValid(b, encoded)
			for _, operation := range []struct {
				name string
				run  func(b *testing.B)
			}{
				{"encrypt", func(b *testing.B) { keyTables.Purge(); f.encryptShares(b) }},
				{"encrypt-cached", func(b *testing.B) { f.encryptShares(b) }},
				{"verify", func(b *testing.B) { f.requireValid(b, encoded) }},
				{"decrypt", func(b *testing.B) { f.requireShare(b, ciphertext, 0, 21, f.shares[0]) }},
			} {
				b.Run(fmt.Sprintf("%s/%d/%s", formatScheme(scheme), recipientCount, operation.name), func(b *testing.B) {
					for b.Loop() {
						operation.run(b)
					}
					b.ReportMetric(float64(len(encoded)), "bytes")
				})
			}
		}
	}
}

func verifyProof(s *Statement, encoded []byte) (*Ciphertext, error) {
	return VerifyHinted(s, encoded, nil)
}
