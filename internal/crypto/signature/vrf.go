package signature

import (
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VRFProof is a proof of ECVRF-EDWARDS25519-SHA512-ELL2 (RFC 9381). Its text
// form is hexadecimal.
type VRFProof [80]byte

// ProveVRF returns the deterministic proof for input.
func (k *PrivateKey) ProveVRF(input []byte) VRFProof {
	return VRFProof(ecvrf.Prove((*k.key).encoded, input))
}

// VerifyVRF reports whether proof is valid for key and input.
func VerifyVRF(key PublicKey, input []byte, proof VRFProof) bool {
	arguments := vrfInput{key, string(input), proof}
	if validVRFProofs.containsInput(proof[:], arguments) {
		return true
	}
	valid, _ := ecvrf.Verify(key[:], proof[:], input)
	if valid {
		validVRFProofs.getSlot(proof[:]).Store(&arguments)
	}
	return valid
}

// ComputeOutput returns the pseudorandom output. It does not verify the proof.
func (p VRFProof) ComputeOutput() ([64]byte, error) {
	output, err := ecvrf.ProofToHash(p[:])
	if err != nil {
		return [64]byte{}, fmt.Errorf("malformed VRF proof: %w", err)
	}
	return [64]byte(output), nil
}

// MarshalText implements encoding.TextMarshaler.
func (p VRFProof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *VRFProof) UnmarshalText(text []byte) error { return wire.DecodeHex(p[:], text, "VRF proof") }
