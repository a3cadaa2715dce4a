package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Generation 0 is that of key.json, as after a restore that has reused its number.
func TestCombineWithTheKeyFileOfAnotherSharing(t *testing.T) {
	g := group.Ed25519Group
	polynomial := vss.Polynomial{g.NewScalar().SetUint64(1), g.NewScalar().SetUint64(7), g.NewScalar().SetUint64(9)}
	writeSharingFiles(t, g)
	for _, generation := range []uint32{0, 1} {
		for invalidCount, expectedOutput := range []string{"6 shares of", "5 shares of", "4 shares of", "3 shares of",
			"do not yield the public key"} {
			var content []byte
			share := control.Share{PublicKey: polynomial.Commit(g)[0].AppendPublic(nil), Curve: g.GetID(),
				Generation: generation, LedgerIndex: 50}
			for share.Index = 1; share.Index <= 6; share.Index++ {
				value := polynomial.Evaluate(g, share.Index)
				if share.Index <= invalidCount {
					value = g.NewScalar().SetUint64(uint64(1) << (8 * share.Index))
				}
				share.Share = value.Append(nil)
				content = append(content, protocoltest.Require(json.Marshal(share))...)
			}
			protocoltest.Require(0, os.WriteFile("shares.json", content, 0o600))
			path := fmt.Sprintf("private-%d-%d.json", generation, invalidCount)
			var output strings.Builder
			status := Run(t.Context(), strings.Fields("share combine shares.json shares.json --key key.json --output "+path),
				&output, &output)
			written, _ := os.ReadFile(path)
			isYielded := status == 0 && strings.Contains(string(written), `"01`+strings.Repeat("00", 31))
			if isYielded != (invalidCount <= 3) || !strings.Contains(output.String(), expectedOutput) ||
				strings.Contains(output.String(), "warning") {
				t.Errorf("generation %d with %d invalid shares: status %d, output %q; expected %q, and no accusation",
					generation, invalidCount, status, &output, expectedOutput)
			}
		}
	}
}

func TestCombineAccusesNoShareOfAnotherReshareWithTheSameGeneration(t *testing.T) {
	g := group.Ed25519Group
	writeSharingFiles(t, g)
	key := protocoltest.Require(readKeyFile("key.json"))
	key.Generation, key.LedgerIndex = 1, 50
	protocoltest.Require(0, os.WriteFile("key.json", protocoltest.Require(json.Marshal(key)), 0o600))
	var content []byte
	addShares := func(coefficient uint64, share control.Share, indices ...int) {
		polynomial := vss.Polynomial{g.NewScalar().SetUint64(1), g.NewScalar().SetUint64(coefficient),
			g.NewScalar().SetUint64(300)}
		share.PublicKey, share.Curve, share.Generation = key.PublicKey, g.GetID(), 1
		for _, share.Index = range indices {
			share.Share = polynomial.Evaluate(g, share.Index).Append(nil)
			content = append(content, protocoltest.Require(json.Marshal(share))...)
		}
	}
	addShares(20, control.Share{TranscriptDigest: []byte{1}}, 1, 2, 3) // The sharing of key.json.
	addShares(21, control.Share{TranscriptDigest: []byte{2}}, 1, 2, 3)
	addShares(22, control.Share{}, 1, 2)
	addShares(23, control.Share{LedgerIndex: 60}, 3)
	addShares(24, control.Share{LedgerIndex: 50}, 4) // Only this share is invalid.
	protocoltest.Require(0, os.WriteFile("shares.json", content, 0o600))
	var output strings.Builder
	status := Run(t.Context(), strings.Fields("share combine shares.json --key key.json"), &output, &output)
	if text := output.String(); status != 0 || strings.Count(text, "is invalid") != 1 ||
		!strings.Contains(text, "warning: share 4 ") || strings.Count(text, "may belong to another") != 6 {
		t.Errorf("status %d, output %q; expected an accusation of share 4 alone, and 6 notes", status, text)
	}
}
