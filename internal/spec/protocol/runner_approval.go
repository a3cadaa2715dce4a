package protocol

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
