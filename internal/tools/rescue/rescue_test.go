package rescue

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestCombineAcceptsSharesWhoseHoldersHaveNotSeenTheRecord(t *testing.T) {
	g := group.Ed25519Group
	privateKey := g.NewScalar().SetUint64(7)
	kept := vss.Polynomial{privateKey, g.NewScalar().SetUint64(20), g.NewScalar().SetUint64(300)}
	other := vss.Polynomial{privateKey, g.NewScalar().SetUint64(41), g.NewScalar().SetUint64(5)}
	var commitments Commitments
	for _, point := range kept.Commit(g) {
		commitments.Points = append(commitments.Points, point.AppendPublic(nil))
	}
	listShares := func(polynomial vss.Polynomial, ledgerIndex uint64, indices ...int) (shares []control.Share) {
		for _, index := range indices {
			shares = append(shares, control.Share{PublicKey: commitments.Points[0], Curve: g.GetID(),
				LedgerIndex: ledgerIndex, Index: index, Share: polynomial.Evaluate(g, index).Append(nil)})
		}
		return shares
	}
	partlyRecorded := slices.Concat(listShares(kept, 121, 1), listShares(kept, 0, 2, 3))
	unconfirmed := listShares(kept, 121, 1, 2, 3)
	for index := range unconfirmed {
		unconfirmed[index].Unconfirmed = true
	}
	for name, shares := range map[string][]control.Share{
		"two records at one ledger index":     slices.Concat(unconfirmed, listShares(other, 121, 1, 4)),
		"one record":                          partlyRecorded,
		"two records":                         slices.Concat(partlyRecorded, listShares(other, 130, 1, 4)),
		"unrecorded shares of another record": slices.Concat(listShares(kept, 121, 1, 2, 3), listShares(other, 0, 4)),
		"only unrecorded shares suffice":      slices.Concat(listShares(kept, 0, 1, 2, 3), listShares(other, 130, 4)),
	} {
		for _, known := range []*Commitments{nil, &commitments} {
			result, err := CombineShares(commitments.Points[0], shares, known, func(control.Share) {})
			if err != nil || !bytes.Equal(result.PrivateKey, privateKey.Append(nil)) || result.ShareCount != 3 {
				t.Errorf("%s, with commitments %t: result %+v, error %v; expected the key from 3 shares", name,
					known != nil, result, err)
			}
		}
	}
}

func TestMinorityOfHoldersDoesNotSelectThePin(t *testing.T) {
	g := group.Secp256k1Group
	polynomial := vss.Polynomial{g.NewScalar().SetUint64(7), g.NewScalar().SetUint64(20), g.NewScalar().SetUint64(300)}
	var commitments Commitments
	for _, point := range polynomial.Commit(g) {
		commitments.Points = append(commitments.Points, point.AppendPublic(nil))
	}
	newShare := func(index int, pin protocol.Digest) control.Share {
		return control.Share{PublicKey: commitments.Points[0], Curve: g.GetID(), Index: index, Pin: pin,
			Share: polynomial.Evaluate(g, index).Append(nil)}
	}
	// The faulty holder repeats its share, and adds invalid ones and one of another generation.
	faulty := slices.Repeat([]control.Share{newShare(1, protocol.Digest{2})}, 6)
	faulty[3].Index, faulty[4].Index, faulty[5].Generation = 4, 5, 1
	for _, expected := range []protocol.Digest{{1}, {}} {
		shares := slices.Concat(faulty, []control.Share{newShare(2, expected), newShare(3, expected)})
		result, err := CombineShares(commitments.Points[0], shares, &commitments, func(control.Share) {})
		if err != nil || result.Pin != expected {
			t.Errorf("result %+v, error %v; expected pin %s", result, err, expected)
		}
	}
}
