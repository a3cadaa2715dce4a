package cli

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestKnownKeysAreReadFromJSONAndCSV(t *testing.T) {
	expected := []knownKey{{"a,b", []byte{1, 2}, "closed", false}, {"", []byte{3}, "", false}}
	for _, content := range []string{
		`{"vault_id":"a,b","public_key":"0102","state":"closed","threshold":21}` + "\n" + `{"public_key":"03"}`,
		"\ufeffvault_id,curve,public_key,state\r\n\"a,b\",ed25519,0102,closed\r\n,,03,\r\n",
	} {
		if keys, err := parseKnownKeys([]byte(content)); err != nil || !reflect.DeepEqual(keys, expected) {
			t.Errorf("%q yields %v with error %v, expected %v", content, keys, err, expected)
		}
	}
}

func TestKnownKeysNameTheVaultsThatTheCSVOutputHad(t *testing.T) {
	expected := []knownKey{{"1003", []byte{1}, "open", false}, {"'a", []byte{2}, "open", false},
		{"client-7", []byte{3}, "open", false}}
	var output strings.Builder
	for _, key := range expected { // Each has its own header, like appended outputs.
		printKey := (&clientInvocation{clientFlags: new(clientFlags), stdout: &output}).newKeyRowPrinter(true, nil)
		if err := printKey(&client.Key{VaultID: key.VaultID, PublicKey: key.PublicKey, State: key.State}); err != nil {
			t.Fatal(err)
		}
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(output.String())
	if err != nil {
		t.Fatal(err)
	}
	for _, content := range []string{output.String(), strings.ReplaceAll(output.String(), ",", ";"), utf16} {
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
