package identity

import (
	"encoding/pem"
	"fmt"
	"strings"
)

// checkUnencrypted refuses a private key that is encrypted as in PKCS #8 or RFC 1421.
func checkUnencrypted(path string, block *pem.Block) error {
	if block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED") {
		return fmt.Errorf("%s is encrypted, expected an unencrypted key; decrypt it with `openssl pkey -in FILE`", path)
	}
	return nil
}

// newSpendingKeyError explains a parser's error, which does not distinguish an unsupported key from a damaged one.
func newSpendingKeyError(path string, cause error) error {
	return fmt.Errorf("%s holds an unsupported or damaged key, expected Ed25519 or P-256 as a named curve; secp256k1 is "+
		"not supported, and `openssl pkey -ec_param_enc named_curve` converts explicit parameters (%w)", path, cause)
}
