package cli

import (
	"reflect"
	"strings"
	"testing"
)

func TestKnownKeysAreReadFromJSONAndCSV(t *testing.T) {
	expected := []knownKey{{"a,b", []byte{1, 2}, "closed"}, {"", []byte{3}, ""}}
	for _, content := range []string{
		`{"vault_id":"a,b","public_key":"0102","state":"closed","threshold":21}` + "\n" + `{"public_key":"03"}`,
		"\ufeffvault_id,curve,public_key,state\r\n\"a,b\",ed25519,0102,closed\r\n,,03,\r\n",
	} {
		if keys, err := parseKnownKeys([]byte(content)); err != nil || !reflect.DeepEqual(keys, expected) {
			t.Errorf("%q yields %v with error %v, expected %v", content, keys, err, expected)
		}
	}
}

// A file that is read as empty would report that no key is lost.
func TestFileWithoutPublicKeysIsNotReconciled(t *testing.T) {
	for content, expected := range map[string]string{
		"":                        "lists no key",
		"vault-1\n":               "lists no key",
		"vault-1\nvault-2\n":      "key 1 has no public_key",
		"public_key\n01\nxyz\n":   "key 2:",
		`{"public_key":"01"}{"pu`: "key 2:",
	} {
		if _, err := parseKnownKeys([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q yields the error %v, expected %q", content, err, expected)
		}
	}
}
