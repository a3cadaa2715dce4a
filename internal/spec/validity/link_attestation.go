package validity

import (
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AttestationClaim is a replica's unverified account of one operator's answer to a link query.
type AttestationClaim struct {
	// Admission is encoded, and is ignored for an operator of the genesis.
	Admission []byte
	Signature signature.Signature
	// IsRetiring keeps the operator in the pool, although a joint retirement may name it.
	IsRetiring bool
}

// AttestationTally divides the pool by whether an operator has signed an attestation digest.
type AttestationTally struct {
	AttestedCount int
	// Unattested holds the other operators' names, sorted.
	Unattested []string
}

// IsSufficient reports whether no committee of these operators reaches its threshold without the attested link.
func (t AttestationTally) IsSufficient(genesis *protocol.Genesis) bool {
	return len(t.Unattested) <= genesis.GetMaxUnattestedCount() && t.AttestedCount >= int(genesis.Threshold)
}

// TallyAttestations trusts no replica. The pool is every operator of the genesis and every admitted one in claims,
// except those whose removal an encoded record in removals proves. claims starts with the genesis, in its order.
// computeDigest returns what operators have signed if the admitted ones have poolDigest.
func TallyAttestations(
	authority *protocol.Authority, computeDigest func(poolDigest protocol.Digest) protocol.Digest,
	claims []AttestationClaim, removals [][]byte,
) AttestationTally {
	genesis := authority.Genesis
	// The maps are indexed by signing keys, so no operator counts twice.
	names := make(map[signature.PublicKey]string)
	signatures := make(map[signature.PublicKey]signature.Signature)
	isRetiring := make(map[signature.PublicKey]bool)
	for index, admission := range genesis.Operators {
		names[admission.SigningKey] = admission.Name
		if index < len(claims) {
			signatures[admission.SigningKey], isRetiring[admission.SigningKey] = claims[index].Signature,
				claims[index].IsRetiring
		}
	}
	var admittedKeys []signature.PublicKey
	for _, claim := range claims[min(len(claims), len(genesis.Operators)):] {
		var admission protocol.Admission
		if wire.Decode(claim.Admission, &admission) != nil || names[admission.SigningKey] != "" ||
			authority.VerifyHistorical(func(a *protocol.Authority) error { return admission.Verify(a) }) != nil {
			continue
		}
		key := admission.SigningKey
		names[key], signatures[key], admittedKeys = admission.Name, claim.Signature, append(admittedKeys, key)
		isRetiring[key] = claim.IsRetiring
	}
	digest := computeDigest(protocol.ComputePoolDigest(admittedKeys))
	for _, encoded := range removals {
		var removal record.Record
		if wire.Decode(encoded, &removal) != nil {
			continue
		}
		retired, culprit := VerifyRemoval(authority, removal.Body)
		maps.DeleteFunc(names, func(key signature.PublicKey, name string) bool {
			return key == culprit || slices.Contains(retired, name) && !isRetiring[key]
		})
	}
	var tally AttestationTally
	for key, name := range names {
		if signature.Verify(key, digest, signatures[key]) {
			tally.AttestedCount++
		} else {
			tally.Unattested = append(tally.Unattested, name)
		}
	}
	slices.Sort(tally.Unattested)
	return tally
}

// VerifyRemoval returns the operators that the administrators' signatures in body retire, or the key that its evidence
// convicts. Both are zero for any other record.
func VerifyRemoval(authority *protocol.Authority, body record.Body) (names []string, culprit signature.PublicKey) {
	switch body := body.(type) {
	case *record.SignedAction:
		digest := body.ComputeDigest(authority.Genesis.ClusterID)
		retired := record.ListRetiredNames(body.Action)
		if len(retired) > 0 && authority.VerifyHistorical(func(a *protocol.Authority) error {
			return a.VerifyAdministratorQuorum(digest, body.Approvals)
		}) == nil {
			names = retired
		}
	case record.Conviction:
		if verdict, err := body.GetProof().Judge(); err == nil {
			culprit = verdict.Culprit.SigningKey
		}
	}
	return names, culprit
}
