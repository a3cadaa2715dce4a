package validity_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestReplicasCanNeitherHideNorInventAnAttestingOperator(t *testing.T) {
	genesis, digest := protocoltest.NewCluster(4, 4, 3).Genesis, protocol.Digest{1}
	authority := protocol.NewAuthorityTracker(genesis).GetAuthority()
	newClaim := func(admission protocol.Admission) validity.AttestationClaim {
		return validity.AttestationClaim{Admission: wire.Encode(&admission),
			Signature: protocoltest.NewKey(admission.Name).Sign(digest)}
	}
	newRetirement := func(name string, isSigned bool) []byte {
		signed := ledgertest.SignCurrentAction(authority, &record.Retire{Operator: name})
		if !isSigned {
			signed.Nonce[0]++
		}
		return wire.Encode(&record.Record{Body: signed})
	}
	first, second, third := genesis.Operators[0], genesis.Operators[1], genesis.Operators[2]
	twoClaims := []validity.AttestationClaim{newClaim(first), newClaim(second), {}, {}}
	admitted, unadmitted := ledgertest.NewAdmission(genesis, "late", "late"), ledgertest.NewAdmission(genesis, "x", "x")
	unadmitted.Approvals = nil
	for name, c := range map[string]struct {
		claims                         []validity.AttestationClaim
		removal                        []byte
		attestedCount, unattestedCount int
		isSufficient                   bool
	}{
		"no claim":                 {nil, nil, 0, 4, false},
		"omitted operators":        {twoClaims[:2], nil, 2, 2, false},
		"three of four":            {append(twoClaims[:2:2], newClaim(third)), nil, 3, 1, true},
		"one operator twice":       {append(slices.Clone(twoClaims), newClaim(first)), nil, 2, 2, false},
		"an unadmitted operator":   {append(slices.Clone(twoClaims), newClaim(unadmitted)), nil, 2, 2, false},
		"an additional operator":   {append(slices.Clone(twoClaims), newClaim(admitted)), nil, 3, 2, false},
		"fewer than the threshold": {twoClaims, newRetirement(third.Name, true), 2, 1, false},
		"a signed retirement": {append(slices.Clone(twoClaims), newClaim(admitted)), newRetirement(third.Name, true),
			3, 1, true},
		"a last resort's retirement": {append(slices.Clone(twoClaims), newClaim(admitted)),
			wire.Encode(&record.Record{Body: ledgertest.SignCurrentAction(authority, &record.RecoverLedger{AcceptsLoss: true,
				RetiredOperators: []string{third.Name}})}), 3, 1, true},
		"a forged retirement": {append(slices.Clone(twoClaims), newClaim(admitted)), newRetirement(third.Name, false),
			3, 2, false},
	} {
		tally := validity.TallyAttestations(authority, func(protocol.Digest) protocol.Digest { return digest },
			c.claims, [][]byte{c.removal})
		if tally.AttestedCount != c.attestedCount || len(tally.Unattested) != c.unattestedCount ||
			tally.IsSufficient(genesis) != c.isSufficient {
			t.Errorf("%s: the tally is %+v, expected %d attested, %d unattested and sufficiency %t", name, tally,
				c.attestedCount, c.unattestedCount, c.isSufficient)
		}
	}
}
