package pve

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

var updateVectors = flag.Bool("update", false, "rewrite testdata/vectors.json")

// vector is a valid encryption for other implementations. Points are wire encodings.
type vector struct {
	Curve       group.ID `json:"curve"`
	KeyCurve    group.ID `json:"key_curve"`
	Generators  []string `json:"generators"`
	Label       string   `json:"label"`
	Commitments []string `json:"commitments"`
	Indices     []int    `json:"indices"`
	Keys        []string `json:"keys"`
	Encryption  string   `json:"encryption"`
}

func encodePoints(points []group.Point) (encoded []string) {
	for _, point := range points {
		encoded = append(encoded, hex.EncodeToString(point.Append(nil)))
	}
	return encoded
}

// Stored evidence contains encryptions, so their format must never change.
func TestEncodingMatchesVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	var vectors []vector
	for _, scheme := range allSchemes {
		f := newFixture(scheme, 1, 2)
		s, encoded := f.statement, f.encryptShares(t)
		f.requireValid(t, encoded)
		vectors = append(vectors, vector{
			Curve: scheme.Group.GetID(), KeyCurve: scheme.KeyGroup.GetID(),
			Generators: encodePoints(scheme.listGenerators()), Label: hex.EncodeToString(s.Label),
			Commitments: encodePoints(s.Commitments), Indices: s.Indices, Keys: encodePoints(s.Keys),
			Encryption: hex.EncodeToString(encoded),
		})
	}
	actual, err := json.MarshalIndent(vectors, "", "  ")
	if err == nil && *updateVectors {
		err = os.WriteFile(path, actual, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the encoding differs from %s (read error: %v)", path, err)
	}
}
