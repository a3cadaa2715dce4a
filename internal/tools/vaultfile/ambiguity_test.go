package vaultfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/alloctest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestAmbiguousFilesAreRefusedWithTheLine(t *testing.T) {
	for content, expectedLine := range map[string]int{
		"vault_id,curve,balance\na,ed25519,5\nTotal,,5\n": 3,
		"vault_id,balance\na,5\nGrand Total:,5\n":         3,
		" vault_id \n----------\n a\n b\n(2 rows)\n":      2,
		"vault_id|curve\na|ed25519\n(1 row)\n":            3,
		"| vault_id |\n|:---|\n| a |\n":                   2,
		"+----------+\n| vault_id |\n+----------+\n":      1,
		"vault_id\na\n2 rows in set (0.00 sec)\n":         3,
		"vault_id\na\n\nGenerated on 2026-05-01\n":        4,
		"Vaults for May 2026\nvault-1\nvault-2\n":         1,
		"New vaults\nalpha\nbeta\n":                       1,
		"Onboarding:\nalpha\n":                            1,
		"Onboarding\n\nalpha\nbeta\n":                     1,
		"2026-Q3\nvault-1\nvault-2\n":                     1,
		"Client list 2026\nAcme Holding Ltd\nDoe Trust\n": 1,
		"vault_id,public_key\n1.23457E+15,\n":             2,
		"vault_id,public_key\n#N/A,\n":                    2,
		"vault_id,public_key\n#N/A,#N/A\n":                2,
		"vault_id,public_key\nvault-1\u200b,\n":           2,
		"vault-1\nvault-1\ufe0f\n":                        2,
		"vault-1\nvault-1\u3164\n":                        2,
		"vault-1\nvault-1\u034f\n":                        2,
		"vault-1\nvault\u20131\n":                         2,
		"vault_id\na\nNULL\n":                             3,
		"vault_id\n1001.0\n":                              2,
		"vault_id\n1-Mar\n":                               2,
		"vault_id\n\"=\"\"007\"\"\"\n":                    2,
		"[\n\"a\",\n\"b\"\n]\n":                           1,
	} {
		requireRefusedLine(t, content, expectedLine)
	}
}

func TestFilesThatMayNameAnotherVaultOrCurveAreRefusedWithTheLine(t *testing.T) {
	for content, expectedLine := range map[string]int{
		"client,vault_id,notes\nBeta,v-1,\nAcme, Inc.,v-2,\n":      3,
		"client,vault_id,notes\nBeta,v-1\nAcme, Inc.,v-2\n":        3,
		"vault_id,notes\nAcme, Inc.,\nBeta,\n":                     2,
		"vault_id\tnotes\n1\tv-1\t\n2\tv-2\t\n":                    2,
		"client-1    ed25519    7ab9\nclient-2    ed25519    7c\n": 1,
		"vault_id,curve,owner\nv-1,,A\nv-2;secp256k1;B\n":          3,
		"client,vault_id,notes\nDoe, John,v-1\nRoe, Jane,v-2\n":    2,
		"vault_id,owner,notes\nAcme, Inc.,Doe\n":                   2,
		"vault_id,curve\nv-1,ed25519\nv-2;ETH\n":                   3,
		"vault_id;curve\nv-1;ed25519\nv-2,ETH\n":                   3,
		"vault_id\na\nJan-27\n":                                    3,
		"vault_id\na\n1/8/27\n":                                    3,
		"vault_id\na\n08.01.2027\n":                                3,
		"vault_id\na\nRecord count: 2\n":                           3,
		"vault_id\na\nTotal général\n":                             3,
	} {
		requireRefusedLine(t, content, expectedLine)
	}
}

func TestRowsThatAreAllShiftedAlikeAreRefusedByDefault(t *testing.T) {
	_, err := Parse([]byte("client,vault_id,notes\nDoe,John,v-1\nRoe,Jane,v-2\n"), Options{DefaultCurve: "ed25519"})
	if err == nil || !strings.Contains(err.Error(), `unknown columns ["client" "notes"]`) {
		t.Errorf("the error is %v, expected the two columns", err)
	}
}

func TestShiftedRowsAreRefusedWithIgnoredColumns(t *testing.T) {
	requireRefusedLine(t, "client,vault_id,notes\nDoe,John,v-1\nRoe,Jane,v-2\n", 2)
	requireRefusedLine(t, "client;vault_id;notes\nAcme;v-1;new\nRoe;Jane;6f1c9a00-0000-4000\n", 3)
}

func TestTitleThatIsShapedLikeTheVaultIDsIsRefused(t *testing.T) {
	requireRefusedLine(t, "onboarding\nvault_id\nalpha\nbeta\n", 1)
	for _, content := range []string{"onboarding\nalpha\nbeta\n", "Neue Kunden\nAcme Corp\nDoe Trust\n", "Tresore\nv-1\n",
		"Q3\nacme-1\nbeta-2\n", "vaults.csv\n"} {
		requireRefusedLine(t, content, 1)
	}
}

func TestTitleWithACurveOrTheLengthOfAVaultIDIsRefused(t *testing.T) {
	for _, content := range []string{"Curve:,secp256k1\nw-1\nw-2\n", "Vaults for May 2026,secp256k1\nv-1,secp256k1\n",
		"Onboarding-2027-Q1\nclient-00000001001\nclient-00000001002\n", "vaults-2027,secp256k1\nw-1\n",
		"q3,secp256k1\n\nacme-1\nbeta-2\n"} {
		requireRefusedLine(t, content, 1)
	}
}

// Each of these is also a valid file of other vaults.
func TestKnownIssueValidFileCanHideATitleOrAShift(t *testing.T) {
	for _, content := range []string{"2026\n1001\n1002\n", "client,vault_id,notes\nDoe,John,alpha\nRoe,Jane,beta\n"} {
		knownissue.Bug{Name: "bulk-file-hides-title-or-shift"}.ExpectFailure(t, func() error {
			if vaults, err := Parse([]byte(content), testOptions); err == nil {
				return fmt.Errorf("%q yields %s, expected a refusal", content, formatVaults(vaults))
			}
			return nil
		})
	}
}

func requireRefusedLine(t *testing.T, content string, expectedLine int) {
	t.Helper()
	vaults, err := Parse([]byte(content), testOptions)
	if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d: ", expectedLine)) {
		t.Errorf("%+q: received %q and error %v, expected line %d", content, formatVaults(vaults), err, expectedLine)
	}
}

func TestSimilarUnambiguousFilesAreAccepted(t *testing.T) {
	for content, expectedCount := range map[string]int{
		"client,vault_id,notes,,\n\"Acme, Inc.\",v-1,,,\n":                             1,
		"client,vault_id,notes\nBase,v-1\nDash,v-2\n":                                  2,
		"client, vault_id, notes\nDoe, v-1, new\nRoe,v-2,new\n":                        2,
		"client,vault_id,notes\nDoe, v-1, new\nRoe, v-2,\n":                            2,
		"client,vault_id,notes\n\"Doe\", v-1,new\nRoe, \"v-2\",new\n":                  2,
		"vault_id,curve,notes\nv-1, ed25519,new\nv-2,ed25519, new\n":                   2,
		"vault_id,curve\n\"a;b\"\nc;d,ed25519\n":                                       2,
		"vault_id\ntotal-1\nTotal Energies\nsummit\n":                                  3,
		"vault_id\nVaults for May 2026\nvault-1\nvault-2\n":                            3,
		"vault_id\nAcme Corp\nDoe Trust\nsmith\n":                                      3,
		"alpha,ed25519\nbeta\n":                                                        2,
		"6f1c9a00-0000-4000-8000-00000000000a\nb7e2d1c4-1111-4000-9000-0000000000ff\n": 2,
		"client,vault_id,notes\nAcme,treasury,2026-05-01\nDoe,\"cold\",v-1\n":          2,
		"vault-1\nalpha\nvault-2\n":                                                    3,
		"vault-1\n\nvault-2\nvault-3\n":                                                3,
		"vault_id,curve,public_key\n'007,ed25519,\n007,,\n":                            1,
		"a1\n" + strings.Repeat("\n", 200_000) + "a2\n":                                2,
		"vault_id,note\na," + strings.Repeat("x", 65_000) + "\nb,c\n":                  2,
	} {
		if vaults, err := Parse([]byte(content), testOptions); err != nil || len(vaults) != expectedCount {
			t.Errorf("%.80q: received %d vaults and error %v, expected %d", content, len(vaults), err, expectedCount)
		}
	}
}

func TestOversizeRowIsRefusedInBoundedMemory(t *testing.T) {
	for _, element := range []string{",", "a,", ",,,,,,\"\n\","} {
		content := []byte("vault_id\n" + strings.Repeat(element, 4<<20/len(element)))
		alloctest.RequireAtMost(t, 16<<20+2*len(content), func() {
			_, err := Parse(content, testOptions)
			if err == nil || !strings.HasPrefix(err.Error(), "line 2: the row exceeds the limit") {
				t.Errorf("%q: received %.200v, expected the row limit", element, err)
			}
		})
	}
}

func TestUnsplitRowsAreRefusedWithTheLine(t *testing.T) {
	for _, content := range []string{
		"vault_id,curve\nv-2;ETH,\n",
		"v-1,ed25519\nv-2;ETH,\n",
		"v-1,ed25519\nv-2|ETH\n",
		"v-1\nv-2 ecdsa\n",
		"v-1\nv-2 Schnorr\n",
		"v-1\necdsa\n",
		"v-1\nv-2 (ecdsa)\n",
		"v-1\nv-2:ecdsa\n",
		"v-1\nv-2 --scheme=ecdsa\n",
		"vault_id,owner\nv-2;Doe, John\n",
		"owner,vault_id\nDoe, John;v-2\n",
		"client,vault_id,notes\nDoe,\u00a0John,v-1\n",
		"client;vault_id;notes\nDoe;\u202fJohn;v-1\n",
		"client,vault_id,notes\nDoe,\tJohn,v-1\n",
	} {
		requireRefusedLine(t, content, 2)
	}
}

func TestQuotedDelimitersAreAccepted(t *testing.T) {
	for content, expected := range map[string]string{
		"vault_id,curve\n\"v-2;a\",\n":                      "v-2;a/ed25519",
		"note,vault_id\n\"line 1\nline 2\",\"auth0|123\"\n": "auth0|123/ed25519",
		"vault_id,public_key\nv-2;a," + testKey:             "v-2;a/ed25519",
		"client\tvault_id\tnotes\nDoe, John\tv-1\tnew\n":    "v-1/ed25519",
	} {
		vaults, err := Parse([]byte(content), testOptions)
		if actual := formatVaults(vaults); err != nil || actual != expected {
			t.Errorf("%q: received %q and error %v, expected %q", content, actual, err, expected)
		}
	}
}
