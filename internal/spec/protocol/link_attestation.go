package protocol

// ComputeAttestationDigest returns what an operator signs once l is durably the highest link that it knows of the chain
// with rootDigest. nonceRoot is the result of BuildApprovalTree for the nonces of the clients that have asked.
func (l *ChainLink) ComputeAttestationDigest(rootDigest, nonceRoot Digest) Digest {
	linkDigest := l.ComputeDigest(rootDigest)
	return ComputeDigest("link-attestation", linkDigest[:], nonceRoot[:])
}

// GetMaxUnattestedCount returns how many operators of the whole pool may lack a link. Together with the faulty members
// that a committee tolerates they are below the threshold, in whichever committee the replicas put them.
func (g *Genesis) GetMaxUnattestedCount() int {
	faultyCount := int(g.CommitteeSize) - int(g.Threshold)
	return max(int(g.Threshold)-faultyCount-1, 0)
}
