package identity

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	// keyCommandTimeout lets a person enter a PIN.
	keyCommandTimeout = 5 * time.Minute
	// maxConcurrentKeyCommands keeps the inputs of a large transaction within the sessions of a small HSM.
	maxConcurrentKeyCommands = 8
)

// KeyReader opens keys, and limits the commands behind those of the form exec:COMMAND. The zero value is valid.
type KeyReader struct {
	// Context, if set, kills the running commands when it ends.
	Context context.Context
	// Timeout limits each call of a command. Zero selects keyCommandTimeout, which is also the maximum.
	Timeout time.Duration
}

// commandSigner is a key in an HSM or a KMS. docs/hsm.md specifies the command that reaches it.
type commandSigner struct {
	// getCommand is a function so that fmt cannot print the command.
	getCommand func() string
	slots      chan struct{}
	reader     KeyReader
	publicKey  crypto.PublicKey
}

// BindCommandSigner returns a signer whose commands end with ctx instead of their KeyReader's context and timeout.
// It returns any other signer unchanged.
func BindCommandSigner(ctx context.Context, signer crypto.Signer) (_ crypto.Signer, isCommand bool) {
	if command, isCommand := signer.(*commandSigner); isCommand {
		return command.bindReader(KeyReader{Context: ctx}), true
	}
	return signer, false
}

func (s *commandSigner) bindReader(reader KeyReader) *commandSigner {
	return &commandSigner{s.getCommand, s.slots, reader, s.publicKey}
}

func (s *commandSigner) runOperation(operation string, input []byte) ([]byte, error) {
	ctx := cmp.Or(s.reader.Context, context.Background())
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return nil, fmt.Errorf("the key's command has not started: %w", context.Cause(ctx))
	}
	timeout := min(cmp.Or(s.reader.Timeout, keyCommandTimeout), keyCommandTimeout)
	output, err := runCommand(ctx, timeout, s.getCommand()+" "+operation, input)
	if err != nil {
		return nil, fmt.Errorf("the key's command failed with the argument %s: %w", operation, err)
	}
	return output, nil
}

// parseCommandSigner returns a signer without running command. publicKey is nil if it is still unknown.
func (r KeyReader) parseCommandSigner(command string, publicKey crypto.PublicKey) (*commandSigner, error) {
	if command = strings.TrimSpace(command); command == "" {
		return nil, fmt.Errorf("%s is followed by no command", fileio.KeyCommandPrefix)
	}
	return &commandSigner{func() string { return command }, make(chan struct{}, maxConcurrentKeyCommands), r,
		publicKey}, nil
}

// NewCommandSigner returns the Ed25519 or P-256 key of a shell command, which it runs once now.
func (r KeyReader) NewCommandSigner(command string) (crypto.Signer, error) {
	s, err := r.parseCommandSigner(command, nil)
	if err != nil {
		return nil, err
	}
	output, err := s.runOperation("public-key", nil)
	if err != nil {
		return nil, err
	}
	if s.publicKey = parsePublicKey(output); s.publicKey == nil {
		return nil, errors.New("the key's command printed no Ed25519 or P-256 public key for the argument public-key, " +
			"expected a SubjectPublicKeyInfo in PEM, DER or base64")
	}
	return s, nil
}

// listDecodings returns content as it is, and as hex and base64 if it is valid in those.
func listDecodings(content []byte) [][]byte {
	decodings := [][]byte{content}
	text := strings.Trim(strings.Join(strings.Fields(string(fileio.DecodeText(content))), ""), `"`)
	if decoded, err := hex.DecodeString(text); err == nil {
		decodings = append(decodings, decoded)
	}
	text = strings.NewReplacer("-", "+", "_", "/", "=", "").Replace(text)
	if decoded, err := base64.RawStdEncoding.DecodeString(text); err == nil {
		decodings = append(decodings, decoded)
	}
	return decodings
}

// parsePublicKey returns nil unless content is the SubjectPublicKeyInfo of an Ed25519 or P-256 key.
func parsePublicKey(content []byte) crypto.PublicKey {
	if block, _ := pem.Decode(content); block != nil {
		content = block.Bytes
	}
	for _, encoded := range listDecodings(content) {
		if key, err := x509.ParsePKIXPublicKey(encoded); err == nil {
			if _, err := protocol.NewSpendingKey(key); err == nil {
				return key
			}
		}
	}
	return nil
}

// Public implements crypto.Signer.
func (s *commandSigner) Public() crypto.PublicKey { return s.publicKey }

// Sign implements crypto.Signer. It returns only a valid signature.
func (s *commandSigner) Sign(_ io.Reader, input []byte, _ crypto.SignerOpts) ([]byte, error) {
	output, err := s.runOperation("sign", input)
	if err != nil {
		return nil, err
	}
	for _, value := range listDecodings(output) {
		switch key := s.publicKey.(type) {
		case ed25519.PublicKey:
			if ed25519.Verify(key, input, value) {
				return value, nil
			}
		case *ecdsa.PublicKey:
			if value = convertFixedSignature(value); ecdsa.VerifyASN1(key, input, value) {
				return value, nil
			}
		}
	}
	return nil, fmt.Errorf("the key's command printed %d bytes that are no valid signature; it must use the key of "+
		"its certificate or of public-key and, with P-256, sign its input without hashing it again", len(output))
}

// convertFixedSignature returns the ASN.1 form of PKCS #11's r and s, and any other value unchanged.
func convertFixedSignature(value []byte) []byte {
	const scalarSize = 32
	if len(value) != 2*scalarSize {
		return value
	}
	encoded, _ := asn1.Marshal(struct{ R, S *big.Int }{ // Integers always have an encoding.
		new(big.Int).SetBytes(value[:scalarSize]), new(big.Int).SetBytes(value[scalarSize:])})
	return encoded
}

// identitySigner is a signature.Signer for the Ed25519 key of a command.
type identitySigner struct{ crypto.Signer }

func (s identitySigner) GetPublicKey() signature.PublicKey {
	return signature.PublicKey(s.Public().(ed25519.PublicKey))
}

func (s identitySigner) GetSigner() crypto.Signer { return s.Signer }

func (s identitySigner) SignDigest(digest [32]byte) (signature.Signature, error) {
	value, err := s.Sign(nil, digest[:], crypto.Hash(0))
	if err != nil {
		return signature.Signature{}, err
	}
	return signature.Signature(value), nil
}

// OpenIdentityKey is ReadPrivateKey for a path or for exec:COMMAND.
func (r KeyReader) OpenIdentityKey(name string) (signature.Signer, error) {
	command, isCommand := strings.CutPrefix(name, fileio.KeyCommandPrefix)
	if !isCommand {
		key, err := ReadPrivateKey(name)
		if err != nil {
			return nil, err
		}
		return key, nil
	}
	signer, err := r.NewCommandSigner(command)
	if err != nil {
		return nil, err
	} else if _, isEd25519 := signer.Public().(ed25519.PublicKey); !isEd25519 {
		return nil, errors.New("the key's command has a P-256 key, and a certificate or an administrator needs Ed25519")
	}
	return identitySigner{signer}, nil
}
