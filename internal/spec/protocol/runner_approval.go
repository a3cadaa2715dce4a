package protocol

import "github.com/fuller-keyforge/keyforge/internal/crypto/signature"

// ComputeRunnerDigest returns what a replica signs to let another one request justifications in the session with
// context. runner is an index in the genesis. See journal/runner-approval.md.
func ComputeRunnerDigest(context Digest, runner int) Digest {
	return ComputeDigest("runner", context[:], encodeInteger(uint8(runner)))
}

// IsRunnerApproved reports whether approval, which may be nil, is another replica's signature for runner.
func (s *Session) IsRunnerApproved(authority *Authority, runner int, approval *Approval) bool {
	return approval != nil && int(approval.Signer) != runner &&
		authority.VerifyReplicaApprovals(1, ComputeRunnerDigest(s.Context, runner), []Approval{*approval}) == nil
}

// ApproveRunner returns the approval of runner by the replica with key. Both are indices in the genesis.
func ApproveRunner(key *signature.PrivateKey, signer int, context Digest, runner int) *Approval {
	return &Approval{Signer: uint8(signer), Signature: key.Sign(ComputeRunnerDigest(context, runner))}
}
