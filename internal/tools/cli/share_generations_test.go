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
