package identity

import (
	"bytes"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUnsupportedPEMKeysGetTheExpectedFormat(t *testing.T) {
	encodeKey := func(parameters any) []byte {
		encoded, err := asn1.Marshal(parameters)
		if err == nil {
			encoded, err = asn1.Marshal([]any{1, bytes.Repeat([]byte{1}, 32),
				asn1.RawValue{Class: asn1.ClassContextSpecific, IsCompound: true, Bytes: encoded}})
		}
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	path := filepath.Join(t.TempDir(), "key.pem")
	readSpendingKey := func() error { _, err := ReadSpendingKey(path); return err }
	readPrivateKey := func() error { _, err := ReadPrivateKey(path); return err }
	secp256k1 := encodeKey(asn1.ObjectIdentifier{1, 3, 132, 0, 10})
	for index, test := range []struct {
		block    pem.Block
		readKey  func() error
		expected string
	}{
		{pem.Block{Type: "EC PRIVATE KEY", Bytes: encodeKey(asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7})},
			readSpendingKey, ""},
		{pem.Block{Type: "EC PRIVATE KEY", Bytes: secp256k1}, readSpendingKey, "secp256k1 is not supported"},
		{pem.Block{Type: "EC PRIVATE KEY", Bytes: encodeKey([]int{1})}, readSpendingKey, "-ec_param_enc named_curve"},
		{pem.Block{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: []byte{1}},
			readSpendingKey, "is encrypted"},
		{pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte{1}}, readSpendingKey, "is encrypted"},
		{pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte{1}}, readPrivateKey, "is encrypted"},
		{pem.Block{Type: "PRIVATE KEY", Bytes: secp256k1}, readPrivateKey, "expected Ed25519"},
	} {
		if err := os.WriteFile(path, pem.EncodeToMemory(&test.block), 0o600); err != nil {
			t.Fatal(err)
		}
		err := test.readKey()
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("case %d yields %v, expected %q", index, err, test.expected)
		}
	}
}
