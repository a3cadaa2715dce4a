package protocoltest

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// ApproveRunner returns the next replica's approval of runner.
func ApproveRunner(genesis *protocol.Genesis, descriptor *protocol.Descriptor, runner int) *protocol.Approval {
	signer := (runner + 1) % protocol.RefereeCount
	digest := protocol.ComputeRunnerDigest(descriptor.ComputeContext(), runner)
	return &protocol.Approval{Signer: uint8(signer), Signature: NewKey(genesis.Referees[signer].Name).Sign(digest)}
}
