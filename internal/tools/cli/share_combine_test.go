package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// writeSharingFiles writes key.json and the shares 1.json to 5.json of the private key 1 with threshold 3, and
// invalid.json, which is a wrong share with index 1.
func writeSharingFiles(t *testing.T, g group.Group) {
	t.Chdir(t.TempDir())
	writeFile := func(name string, value any) {
		content := "\uFEFF" + string(protocoltest.Require(json.Marshal(value))) + "\r\n"
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	polynomial := vss.Polynomial{g.NewScalar().SetUint64(1), g.NewScalar().SetUint64(20), g.NewScalar().SetUint64(300)}
	var key client.Key
	for _, point := range polynomial.Commit(g) {
		key.Commitments = append(key.Commitments, point.AppendPublic(nil))
	}
	key.PublicKey = key.Commitments[0]
	writeFile("key.json", key)
	share := control.Share{PublicKey: key.PublicKey, Curve: g.GetID()}
	for share.Index = 1; share.Index <= 5; share.Index++ {
		share.Share = polynomial.Evaluate(g, share.Index).Append(nil)
		writeFile(fmt.Sprintf("%d.json", share.Index), share)
	}
	share.Index = 1
	writeFile("invalid.json", share)
	share.PublicKey = key.Commitments[1]
	writeFile("foreign.json", share)
	if err := os.WriteFile("empty.json", nil, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestCombineChecksSharesAndWritesThePrivateKey(t *testing.T) {
	for g, expectedContent := range map[group.Group]string{
		group.Ed25519Group:   `"private_key": "01` + strings.Repeat("00", 31),
		group.Secp256k1Group: `"wif": "KwDiBf89QgGbjEhKnhXJuH7LrciVrZi3qYjgd9M7rFU73sVHnoWn"`,
	} {
		writeSharingFiles(t, g)
		for _, c := range []struct {
			arguments      string
			expectedStatus int
			expectedOutput string
		}{
			{"1.json 2.json 2.json", 1, "2 distinct shares do not yield"},
			{"1.json 2.json --key key.json", 1, "the threshold is 3"},
			{"invalid.json 2.json 3.json 4.json", 1, "pass --key"},
			{"invalid.json 1.json 2.json 3.json", 1, "two different shares have index 1"},
			{"foreign.json 1.json 2.json 3.json", 2, "several keys"},
			{"key.json", 1, "not an output of `keyforge share export --json`"},
			{"1.json 2.json 3.json --key 1.json", 1, "not an output of `keyforge key get --json`"},
			{"invalid.json foreign.json 2.json 3.json 5.json --key key.json", 0, "share 1 of key"},
			{"5.json 1.json 3.json", 1, "exists"},
			{"empty.json", 4, "no share"},
			{"1.json 2.json 3.json --key empty.json", 1, "the file is empty"},
			{"1.json empty.json 2.json 3.json --output third.json", 0, "empty.json is empty, and is skipped"},
			{"5.json 1.json 3.json --output second.json", 0, "3 shares of generation 0"},
		} {
			var output strings.Builder
			status := Run(t.Context(), strings.Fields("share combine --output private.json "+c.arguments), &output, &output)
			if status != c.expectedStatus || !strings.Contains(output.String(), c.expectedOutput) {
				t.Errorf("%s: status %d, output %q; expected %+v", g.GetID(), status, &output, c)
			}
		}
		content := string(protocoltest.Require(os.ReadFile("private.json")))
		if mode := protocoltest.Require(os.Stat("private.json")).Mode(); mode != 0o600 ||
			!strings.Contains(content, expectedContent) {
			t.Errorf("the file has mode %s and content %s, expected 0600 and %s", mode, content, expectedContent)
		}
	}
}

func TestCombineSkipsMalformedShares(t *testing.T) {
	writeSharingFiles(t, group.Ed25519Group)
	readShare := func(name string) string {
		return strings.TrimPrefix(string(protocoltest.Require(os.ReadFile(name))), "\uFEFF")
	}
	for name, content := range map[string]string{
		"odd.json":       strings.Replace(readShare("1.json"), `"share":"`, `"share":"a`, 1) + readShare("3.json"),
		"truncated.json": readShare("3.json") + readShare("1.json")[:40],
		"other.json":     `{"error": "not a member"}` + readShare("3.json"),
	} {
		protocoltest.Require(0, os.WriteFile(name, []byte(content), 0o600))
		var output strings.Builder
		status := Run(t.Context(), strings.Fields("share combine "+name+" 4.json 5.json --output private-"+name), &output,
			&output)
		if text := output.String(); status != 0 || !strings.Contains(text, "warning: "+name+": value") ||
			!strings.Contains(text, "3 shares of generation 0") {
			t.Errorf("%s: status %d, output %q; expected a warning and the private key", name, status, text)
		}
	}
}

func TestCombineSkipsSharesThatNameAnotherKeyOrCurve(t *testing.T) {
	for g, otherCurve := range map[group.Group]group.ID{
		group.Ed25519Group: group.Secp256k1, group.Secp256k1Group: group.Ed25519,
	} {
		writeSharingFiles(t, g)
		var honest control.Share
		protocoltest.Require(0, visitJSONValues("4.json", "", func(share *control.Share) bool {
			honest = *share
			return true
		}))
		foreignKey := g.NewScalar().SetUint64(99)
		nested, wrongCurve := honest, honest
		nested.OtherGenerations = []control.Share{{Curve: g.GetID(), Generation: 1, Index: 4,
			Share: foreignKey.Append(nil), PublicKey: g.NewPoint().MultiplyBase(foreignKey).AppendPublic(nil)}}
		wrongCurve.Curve = otherCurve
		for name, share := range map[string]control.Share{"nested.json": nested, "curve.json": wrongCurve} {
			protocoltest.Require(0, os.WriteFile(name, protocoltest.Require(json.Marshal(share)), 0o600))
			for _, selection := range []string{"", "--key key.json", fmt.Sprintf("--public-key %s", honest.PublicKey)} {
				path := t.TempDir() + "/private.json"
				var output strings.Builder
				status := Run(t.Context(), strings.Fields(fmt.Sprintf("share combine %s 1.json 2.json 3.json %s --output %s",
					name, selection, path)), &output, &output)
				content, _ := os.ReadFile(path)
				if status != 0 || !strings.Contains(output.String(), "warning: share 4 of key") ||
					!strings.Contains(string(content), fmt.Sprintf(`"private_key": "%x"`, g.NewScalar().SetUint64(1).Append(nil))) ||
					!strings.Contains(string(content), fmt.Sprintf(`"curve": "%s"`, g.GetID())) {
					t.Errorf("%s, %s %s: status %d, output %q, file %s; expected a warning and the private key 1",
						g.GetID(), name, selection, status, &output, content)
				}
			}
		}
	}
}
