package protocoltest

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// ApproveRunner returns the next replica's approval of runner, or nil before protocol version 5.
func ApproveRunner(genesis *protocol.Genesis, descriptor *protocol.Descriptor, runner int) *protocol.Approval {
	if descriptor.Version < protocol.Version5 {
		return nil
	}
	signer := (runner + 1) % protocol.RefereeCount
	digest := protocol.ComputeRunnerDigest(descriptor.ComputeContext(), runner)
	return &protocol.Approval{Signer: uint8(signer), Signature: NewKey(genesis.Referees[signer].Name).Sign(digest)}
}
