package protocol

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// ComputePoolDigest identifies the active operators outside the genesis, by their signingKeys in any order.
func ComputePoolDigest(signingKeys []signature.PublicKey) Digest {
	fields := make([][]byte, len(signingKeys))
	for index := range signingKeys {
		fields[index] = signingKeys[index][:]
	}
	slices.SortFunc(fields, bytes.Compare)
	return ComputeDigest("attested-pool", fields...)
}

// ComputeAttestationDigest returns what an operator signs once l is durably the highest link that it knows of the chain
// with rootDigest. nonceRoot is the result of BuildApprovalTree for the nonces of the clients that have asked.
// poolDigest is the result of ComputePoolDigest for the operators that those clients must count.
func (l *ChainLink) ComputeAttestationDigest(rootDigest, nonceRoot, poolDigest Digest) Digest {
	linkDigest := l.ComputeDigest(rootDigest)
	return ComputeDigest("link-attestation", linkDigest[:], nonceRoot[:], poolDigest[:])
}

// GetMaxUnattestedCount returns how many operators of the whole pool may lack a link. Together with the faulty members
// that a committee tolerates they are below the threshold, in whichever committee the replicas put them.
func (g *Genesis) GetMaxUnattestedCount() int {
	faultyCount := int(g.CommitteeSize) - int(g.Threshold)
	return max(int(g.Threshold)-faultyCount-1, 0)
}
