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
func TallyAttestations(
	authority *protocol.Authority, digest protocol.Digest, claims []AttestationClaim, removals [][]byte,
) AttestationTally {
	genesis := authority.Genesis
	// Both maps are indexed by signing keys, so no operator counts twice.
	names, isAttested := make(map[signature.PublicKey]string), make(map[signature.PublicKey]bool)
	for _, admission := range genesis.Operators {
		names[admission.SigningKey] = admission.Name
	}
	for index, claim := range claims {
		var admission protocol.Admission
		if index < len(genesis.Operators) {
			admission = genesis.Operators[index]
		} else if wire.Decode(claim.Admission, &admission) != nil ||
			authority.VerifyHistorical(func(a *protocol.Authority) error { return admission.Verify(a) }) != nil {
			continue
		}
		key := admission.SigningKey
		names[key], isAttested[key] = admission.Name, isAttested[key] || signature.Verify(key, digest, claim.Signature)
	}
	for _, removal := range removals {
		retired, culprit := verifyRemoval(authority, removal)
		maps.DeleteFunc(names, func(key signature.PublicKey, name string) bool {
			return key == culprit || slices.Contains(retired, name)
		})
	}
	var tally AttestationTally
	for key, name := range names {
		if isAttested[key] {
			tally.AttestedCount++
		} else {
			tally.Unattested = append(tally.Unattested, name)
		}
	}
	slices.Sort(tally.Unattested)
	return tally
}

// verifyRemoval returns the operators that the administrators' signatures in an encoded record retire, or the key that
// its evidence convicts. Both are zero for any other input.
func verifyRemoval(authority *protocol.Authority, encoded []byte) (names []string, culprit signature.PublicKey) {
	var removal record.Record
	if wire.Decode(encoded, &removal) != nil {
		return nil, culprit
	}
	switch body := removal.Body.(type) {
	case *record.SignedAction:
		digest := body.ComputeDigest(authority.Genesis.ClusterID)
		if authority.VerifyHistorical(func(a *protocol.Authority) error {
			return a.VerifyAdministratorQuorum(digest, body.Approvals)
		}) == nil {
			for _, retirement := range record.ListRetirements(body.Action) {
				names = append(names, retirement.Operator)
			}
		}
	case record.Conviction:
		if verdict, err := body.GetProof().Judge(); err == nil {
			culprit = verdict.Culprit.SigningKey
		}
	}
	return names, culprit
}
