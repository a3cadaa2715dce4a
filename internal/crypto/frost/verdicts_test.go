package frost

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// verdictsPath holds one case per line. interop/checker/frost.test.ts must reach the same verdicts.
const verdictsPath = "testdata/verdicts.jsonl"

var shouldUpdate = flag.Bool("update", false, "rewrite "+verdictsPath)

func (f *fixture) judgePartial(index int, partial []byte) string {
	key, err := NewKey(f.key.group, f.key.commitments, f.tweaks...)
	if err != nil {
		return "refused"
	}
	session, err := NewSession(key, f.signers, f.message)
	if err == nil {
		err = session.VerifyPartial(index, partial)
	}
	switch {
	case err == nil:
		return "valid"
	case errors.Is(err, ErrInvalidPartial):
		return "invalid"
	default:
		return "refused"
	}
}

func (f *fixture) encodeCase(name string, index int, partial []byte, verdict string) []byte {
	type object = map[string]any
	tweaks, signers := []object{}, []object{}
	for _, tweak := range f.tweaks {
		tweaks = append(tweaks, object{"value": hex.EncodeToString(tweak.Value[:]), "is_x_only": tweak.IsXOnly})
	}
	for _, signer := range f.signers {
		signers = append(signers, object{"index": signer.Index, "nonce": hex.EncodeToString(signer.Nonce.Points)})
	}
	return requireValue(json.Marshal(object{
		"case": name, "curve": f.key.group.GetID(), "commitments": hex.EncodeToString(f.key.commitments.Append(nil)),
		"tweaks": tweaks, "signers": signers, "message": hex.EncodeToString(f.message),
		"index": index, "partial": hex.EncodeToString(partial), "verdict": verdict,
	}))
}

func encodeVerdicts(t *testing.T, g group.Group) (lines []byte) {
	addCase := func(f *fixture, name string, index int, partial []byte, expected string) {
		if verdict := f.judgePartial(index, partial); verdict != expected {
			t.Errorf("%s, %s: verdict is %s, expected %s", g.GetID(), name, verdict, expected)
		}
		lines = append(append(lines, f.encodeCase(name, index, partial, expected)...), '\n')
	}
	for seed := range map[group.ID]int{group.Ed25519: 2, group.Secp256k1: 20}[g.GetID()] {
		f := newFixture(g, seed, 2, 1+seed, MaxSignerIndex)
		addCase(f, fmt.Sprint("seed ", seed), f.signers[seed%2].Index, f.signPartials()[seed%2], "valid")
	}
	for seed, mutation := range acceptedMutations {
		f := newFixture(g, seed, 3, 2, 5, 31)
		mutation.apply(f)
		partial := requireValue(f.signPartial(0))
		addCase(f, mutation.name, 2, partial, "valid")
		addCase(f, mutation.name+", other signer", 31, partial, "invalid")
	}
	for _, mutation := range slices.Concat(refusedMutations, []mutation{
		{"oversize tweak", func(f *fixture) { f.tweaks = []Tweak{{Value: [32]byte(bytes.Repeat([]byte{255}, 32))}} }},
		{"tweak to the identity", func(f *fixture) {
			f.tweaks = []Tweak{{Value: [32]byte(g.NewScalar().Negate(f.polynomial[0]).Append(nil))}}
		}},
	}) {
		f := newFixture(g, 0, 3, 2, 5, 31)
		partial := requireValue(f.signPartial(0))
		mutation.apply(f)
		addCase(f, mutation.name, f.signers[0].Index, partial, "refused")
	}
	f := newFixture(g, 0, 1, 1)
	partial := requireValue(f.signPartial(0))
	addCase(f, "non-signer", 2, partial, "refused")
	addCase(f, "partial out of range", 1, bytes.Repeat([]byte{255}, PartialSize), "invalid")
	addCase(f, "oversize partial", 1, bytes.Repeat(partial, 2), "invalid")
	return lines
}

func TestVerdictFileIsCurrent(t *testing.T) {
	lines := append(encodeVerdicts(t, group.Ed25519Group), encodeVerdicts(t, group.Secp256k1Group)...)
	if *shouldUpdate {
		if err := os.WriteFile(verdictsPath, lines, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(lines, requireValue(os.ReadFile(verdictsPath))) {
		t.Errorf("%s differs from the computed cases; -update rewrites it", verdictsPath)
	}
}
