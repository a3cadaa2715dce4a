// Package rescue combines exported shares into a private key.
package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Commitments are those of one generation of a key, in their RFC 9591 encodings.
type Commitments struct {
	Generation uint32
	Points     []wire.Hex
}

// Result is a private key that matches the requested public key.
type Result struct {
	Curve group.ID
	// PrivateKey is the scalar in its RFC 9591 encoding.
	PrivateKey []byte
	Generation uint32
	// ShareCount counts the shares that were used.
	ShareCount int
	// IsCheckedIndividually is set if each of them matches the commitments.
	IsCheckedIndividually bool
	// Pin is the one that more than half of them report, or zero. One of those holders is honest.
	Pin protocol.Digest
}

// CombineShares returns the private key of publicKey from the newest generation that yields it. No field of shares is
// trusted: a share goes to reportInvalid, and is not used, if it names another key or curve, or if commitments is not
// nil and the share is of its sharing and does not match. Commitments of another sharing still give the threshold, with
// which a few invalid shares are omitted by trial.
func CombineShares(
	publicKey []byte, shares []control.Share, commitments *Commitments, reportInvalid func(control.Share),
) (_ *Result, err error) {
	g := group.Ed25519Group
	if len(publicKey) == group.Secp256k1Group.GetPointSize() {
		g = group.Secp256k1Group
	}
	var points vss.Commitments
	if commitments != nil {
		if points, err = decodeCommitments(g, commitments.Points, publicKey); err != nil {
			return nil, err
		}
	}
	sharesByGeneration := make(map[uint32][]control.Share)
	for _, share := range shares {
		if share.Curve != g.GetID() || !bytes.Equal(share.PublicKey, publicKey) {
			reportInvalid(share)
		} else {
			sharesByGeneration[share.Generation] = append(sharesByGeneration[share.Generation], share)
		}
	}
	if len(sharesByGeneration) == 0 {
		return nil, fmt.Errorf("no share names the key %x and its curve %s", publicKey, g.GetID())
	}
	isCommitted := func(share control.Share) bool {
		_, isValid := decodeShare(g, share, points)
		return isValid
	}
	var failures []error
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(sharesByGeneration))) {
		own := sharesByGeneration[generation]
		var ownPoints vss.Commitments
		// If no share matches, a restore may have given the generation's number to another sharing.
		if commitments != nil && commitments.Generation == generation && slices.ContainsFunc(own, isCommitted) {
			ownPoints = points
		}
		var invalid []control.Share
		result, err := interpolateSharing(g, publicKey, own, ownPoints, func(share control.Share) {
			invalid = append(invalid, share)
		})
		for _, candidates := range splitByTranscript(own) {
			if result == nil {
				result = interpolateByRecord(g, publicKey, candidates)
			}
			if result == nil && commitments != nil {
				result = searchSubsets(g, publicKey, candidates, len(points))
			}
		}
		if err == nil || result == nil || ownPoints == nil { // Otherwise they may belong to the sharing that yields the key.
			for _, share := range invalid {
				reportInvalid(share)
			}
		}
		if result != nil {
			return result, nil
		}
		failures = append(failures, fmt.Errorf("generation %d: %w", generation, err))
	}
	return nil, errors.Join(failures...)
}

// splitByTranscript returns a subset of shares for each transcript digest. A share with a ledger index has no digest,
// and is in every subset.
func splitByTranscript(shares []control.Share) (subsets [][]control.Share) {
	isSeen := make(map[string]bool)
	for _, share := range shares {
		if digest := string(share.TranscriptDigest); !isSeen[digest] {
			isSeen[digest] = true
			subsets = append(subsets, slices.DeleteFunc(slices.Clone(shares), func(other control.Share) bool {
				return other.LedgerIndex == 0 && string(other.TranscriptDigest) != digest
			}))
		}
	}
	return subsets
}

// interpolateByRecord separates the shares of one generation number, which can have two records after a restore.
// It returns nil if no record's shares yield the key. A holder that has not seen its record reports ledger index 0,
// so each record is tried with and without those shares. Two branches can also use one index, so the confirmed and the
// unconfirmed shares are tried separately.
func interpolateByRecord(g group.Group, publicKey []byte, shares []control.Share) *Result {
	sharesByIndex := make(map[uint64][]control.Share)
	for _, share := range shares {
		sharesByIndex[share.LedgerIndex] = append(sharesByIndex[share.LedgerIndex], share)
	}
	for _, ledgerIndex := range slices.Backward(slices.Sorted(maps.Keys(sharesByIndex))) {
		own := sharesByIndex[ledgerIndex]
		confirmed := slices.DeleteFunc(slices.Clone(own), func(share control.Share) bool { return share.Unconfirmed })
		unconfirmed := slices.DeleteFunc(slices.Clone(own), func(share control.Share) bool { return !share.Unconfirmed })
		for _, candidates := range [][]control.Share{slices.Concat(own, sharesByIndex[0]), own, confirmed, unconfirmed} {
			if result, err := interpolateSharing(g, publicKey, candidates, nil, func(control.Share) {}); err == nil {
				return result
			}
		}
	}
	return nil
}

func decodeCommitments(g group.Group, encoded []wire.Hex, publicKey []byte) (points vss.Commitments, err error) {
	if len(encoded) == 0 || !bytes.Equal(encoded[0], publicKey) {
		return nil, fmt.Errorf("the commitments are not those of the shares' key %x", publicKey)
	}
	points = make(vss.Commitments, len(encoded))
	for index := range encoded {
		if points[index], err = g.DecodePublicPoint(encoded[index]); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", index, err)
		}
	}
	return points, nil
}

// decodeShare also checks share against commitments, unless that is nil.
func decodeShare(g group.Group, share control.Share, commitments vss.Commitments) (_ group.Scalar, isValid bool) {
	value, err := g.DecodeScalar(share.Share)
	return value, err == nil && share.Index >= 1 && share.Index <= protocol.MaxCommitteeSize &&
		(commitments == nil || commitments.VerifyShare(g, share.Index, value))
}

func interpolateSharing(
	g group.Group, publicKey []byte, shares []control.Share, commitments vss.Commitments,
	reportInvalid func(control.Share),
) (*Result, error) {
	var indices []int
	var values []group.Scalar
	pinCounts := make(map[protocol.Digest]int)
	for _, share := range shares {
		if value, isValid := decodeShare(g, share, commitments); !isValid {
			reportInvalid(share)
		} else if position := slices.Index(indices, share.Index); position < 0 {
			indices, values = append(indices, share.Index), append(values, value)
			pinCounts[share.Pin]++
		} else if !values[position].Equal(value) {
			return nil, fmt.Errorf("two different shares have index %d", share.Index)
		}
	}
	if len(indices) < max(len(commitments), 1) {
		return nil, fmt.Errorf("%s valid, and the threshold is %d",
			protocol.FormatCount(len(indices), "distinct share is", "distinct shares are"), len(commitments))
	}
	privateKey := vss.Interpolate(g, indices, values)
	if !bytes.Equal(g.NewPoint().MultiplyBase(privateKey).AppendPublic(nil), publicKey) {
		return nil, fmt.Errorf("%d distinct shares do not yield the public key, so they are too few or one is invalid",
			len(indices))
	}
	result := &Result{Curve: g.GetID(), PrivateKey: privateKey.Append(nil), Generation: shares[0].Generation,
		ShareCount: len(indices), IsCheckedIndividually: commitments != nil}
	for pin, count := range pinCounts {
		if 2*count > len(indices) {
			result.Pin = pin
		}
	}
	return result, nil
}
