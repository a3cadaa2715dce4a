package vaultfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var testOptions = Options{DefaultCurve: "ed25519",
	IgnoredColumns: []string{"balance", "client", "note", "notes", "owner"}}

// testKey has the length of an Ed25519 key.
var testKey = strings.Repeat("ab", 32)

func formatVaults(vaults []Vault) string {
	var parts []string
	for _, vault := range vaults {
		parts = append(parts, fmt.Sprintf("%s/%s", vault.ID, vault.Curve))
	}
	return strings.Join(parts, " ")
}

func TestParseAcceptsSavedForms(t *testing.T) {
	const list, table = "007/ed25519 8/ed25519 café/ed25519", "007/ed25519 café/secp256k1"
	utf16, err := unicode.UTF16(unicode.LittleEndian,
		unicode.UseBOM).NewEncoder().String("vault_id\tcurve\r\n007\t\r\ncafé\tsecp256k1\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct{ content, expected string }{
		"list":                     {"007\n8\ncafé\n", list},
		"no final newline":         {"007\n8\ncafé", list},
		"BOM and CRLF":             {"\ufeff007\r\n8\r\ncafé\r\n", list},
		"CR":                       {"007\r8\rcafé\r", list},
		"blank rows and padding":   {"\n  007 \n \t \n,\n8\ncafé\u00a0\n\n", list},
		"duplicates":               {"007\n8\ncafé\n007\n", list},
		"one-column header":        {"Vault ID\n007\n8\ncafé\n", list},
		"CSV":                      {"vault_id,curve\n007,ed25519\ncafé,secp256k1\n", table},
		"no header":                {"007,ed25519\ncafé,secp256k1\n", table},
		"semicolons":               {"vault_id;curve\n007;\n;\ncafé;SECP256K1;\n", table},
		"delimiter line":           {"sep=;\nvault_id;curve\n007;\ncafé;secp256k1\n", table},
		"quoted":                   {"\"vault_id\", \"curve\"\n\"007\", \"\"\n\"café\", \"secp256k1\"\n", table},
		"reordered, extra columns": {"Curve;Owner;vault-id\n;Doe, J.;007\nsecp256k1;;café\n", table},
		"concatenated":             {"vault_id,curve\n007\n\ufeffvault_id,curve\ncafé,secp256k1\n", table},
		"UTF-16":                   {utf16, table},
		"own output": {
			"vault_id,curve,public_key\n'007,ed25519," + testKey + "\ncafé,secp256k1,02" + testKey, table},
		"quoted delimiter": {"\"a,b\"\n", "a,b/ed25519"},
	} {
		vaults, err := Parse([]byte(test.content), testOptions)
		if actual := formatVaults(vaults); err != nil || actual != test.expected {
			t.Errorf("%s: received %q and error %v, expected %q", name, actual, err, test.expected)
		}
	}
}

func TestParseNamesTheLineOfAnError(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                    "no vaults",
		"Vault Name\na\nb\n":                  `line 1: "Vault Name" looks like a header`,
		"\nID\n":                              `line 2: "ID" looks like a header`,
		"Tresor\nv-1\nv-2\n":                  `line 1: "Tresor" looks like a header`,
		"vault_id,curve\n":                    "no vaults",
		"a\n\nb,p256\n":                       `line 3: unknown curve "p256"`,
		"a\nDoe, Jane\n":                      "quote a vault ID that contains a delimiter",
		"a,ed25519\nb;secp256k1\n":            "line 2: vault ID \"b;secp256k1\" looks like a row with another delimiter",
		"curve\ned25519\n":                    "line 1: vault ID \"curve\" looks like a cell of the curve column",
		"a,ed25519,note\n":                    "line 1: 3 columns",
		"vault_id\na,secp256k1\n":             "line 2: 2 columns",
		"vault_id,curve\n,ed25519\n":          "line 2: the vault ID is empty",
		"vault_id,type\na,secp256k1\n":        `line 1: unknown columns ["type"]`,
		"vault_id,curve,Curve\n":              `line 1: the header has the column "Curve" twice`,
		"vault_id,curve\na\ncurve,vault_id\n": "line 3: the header",
		"Vaults for May\nvault_id\na\n":       `line 1: "Vaults for May" precedes the header on line 2`,
		"a\na,secp256k1\n":                    `line 2: vault "a" has curve secp256k1, but ed25519 on line 1`,
		"a\n\"b\nc\n":                         "line 2: extraneous or missing",
		"a\ncaf\xe9\n":                        "line 2: vault ID \"caf\\xe9\" is not valid UTF-8",
		"a\n1.23457E+17\n":                    "line 2: vault ID \"1.23457E+17\" looks like a number",
		"a\n'007\n":                           "line 2: vault ID \"'007\" starts with a spreadsheet's text marker",
		"a\n# vaults\n":                       `line 2: vault ID "# vaults" looks like a comment`,
		"# vaults\na\n":                       `line 1: "# vaults" looks like a header or a title`,
		"a\u200b\n":                           "line 1: vault ID \"a\\u200b\" contains an invisible",
		"cafe\u0301\n":                        "line 1: vault ID \"cafe\\u0301\" has decomposed accents",
		"a\n" + strings.Repeat("x", 257):      "257 bytes",
	} {
		if _, err := Parse([]byte(content), testOptions); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content %q: received error %v, expected %q", content, err, expected)
		}
	}
}

func TestParseRefusesTooManyLines(t *testing.T) {
	if _, err := Parse(bytes.Repeat([]byte("a\r"), maxLineCount+1), testOptions); err == nil ||
		!strings.Contains(err.Error(), "3000001 lines") {
		t.Errorf("received error %v, expected the line count", err)
	}
}

func TestMarkAsText(t *testing.T) {
	for _, vaultID := range []string{"007", "=1+1", "+1", "-1", "@SUM(A1)", "1e5", "SEPT2", "mar-1", "TRUE", "'a"} {
		if actual := MarkAsText(vaultID); actual != "'"+vaultID {
			t.Errorf("MarkAsText(%q) = %q, expected a text marker", vaultID, actual)
		}
	}
	if actual := MarkAsText("vault-7"); actual != "vault-7" {
		t.Errorf("MarkAsText changed vault-7 to %q", actual)
	}
}

func TestWrittenVaultIDThatEqualsAColumnNameReadsBack(t *testing.T) {
	for _, vaultID := range []string{"vault id", "vault_id", "Vault-IDs", "_vault_id"} {
		for _, publicKey := range []string{testKey, ""} { // A dry run writes no key.
			content := "vault_id,curve,public_key\n" + MarkAsText(vaultID) + ",ed25519," + publicKey + "\n"
			if vaults, err := Parse([]byte(content+content), testOptions); err != nil || len(vaults) != 1 ||
				vaults[0].ID != vaultID {
				t.Errorf("%q yields %q and error %v, expected %q", content, formatVaults(vaults), err, vaultID)
			}
		}
	}
}

func TestWrittenCSVRoundTrips(t *testing.T) {
	vaultIDs := rapid.String().Filter(func(vaultID string) bool {
		return protocol.ValidateVaultID(vaultID) == nil
	})
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfNDistinct(vaultIDs, 1, 20, rapid.ID).Draw(t, "vaultIDs")
		rows := [][]string{{"vault_id", "curve", "public_key"}}
		for _, vaultID := range expected {
			rows = append(rows, []string{MarkAsText(vaultID), "ed25519", testKey})
		}
		var content bytes.Buffer
		if err := csv.NewWriter(&content).WriteAll(rows); err != nil {
			t.Fatal(err)
		}
		vaults, err := Parse(content.Bytes(), Options{DefaultCurve: "secp256k1"})
		if err != nil || !slices.EqualFunc(vaults, expected, func(vault Vault, vaultID string) bool {
			return vault.ID == vaultID
		}) {
			t.Fatalf("received %q and error %v, expected %q", formatVaults(vaults), err, expected)
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"a\nb\n", "\ufeffvault_id;curve\r\na;secp256k1\r\n", "sep=\"\na", "\xff\xfea\x00",
		"x,vault_id\nsecp256k1,a"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		vaults, _ := Parse(content, testOptions)
		seen := make(map[string]bool)
		for _, vault := range vaults {
			if _, err := group.Get(vault.Curve); err != nil || seen[vault.ID] || protocol.ValidateVaultID(vault.ID) != nil {
				t.Fatalf("vault %+v is invalid or repeated", vault)
			}
			seen[vault.ID] = true
		}
	})
}
