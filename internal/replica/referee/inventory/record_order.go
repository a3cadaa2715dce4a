package inventory

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Operators return the records of every branch. The current branch is the ledger that holds the latest recovery, and
// inclusion proofs show which records it holds too. journal/recovery-branches.md has the rules.

// listRecords returns the records to reinstate: those of the current branch in its order, and then the others.
// Among those, the authority changes that the replica does not follow are last.
func (c *collection) listRecords() []*returnedRecord {
	indices := c.findCurrentIndices()
	var current, others, conflicting []*returnedRecord
	for _, returned := range c.listRecordsByIndex() {
		if _, isCurrent := indices[returned.digest]; isCurrent {
			current = append(current, returned)
		} else if c.isConflictingChange(returned.Body) {
			conflicting = append(conflicting, returned)
		} else {
			others = append(others, returned)
		}
	}
	slices.SortStableFunc(current, func(a, b *returnedRecord) int {
		return cmp.Compare(indices[a.digest], indices[b.digest])
	})
	return slices.Concat(current, others, conflicting)
}

func (c *collection) isConflictingChange(body record.Body) bool {
	signed, _ := record.GetAuthorityChange(body)
	return signed != nil && validity.FindAlternativeAuthority(c.authority, [][]byte{wire.Encode(signed)}) != nil
}

// findLatestRecovery returns the returned recovery with the highest term, or nil if the ledger has a later one.
func (c *collection) findLatestRecovery() (latest *returnedRecord) {
	term := c.GetView().GetLatestRecovery().RestartTerm
	for _, returned := range c.records {
		recovery := record.GetRecovery(returned.Body)
		if recovery != nil && (recovery.RestartTerm > term || recovery.RestartTerm == term &&
			(latest == nil || slices.Compare(returned.digest[:], latest.digest[:]) < 0)) {
			latest, term = returned, recovery.RestartTerm
		}
	}
	return latest
}

// findCurrentIndices returns, by digest, the lowest ledger index of each record that is proven to be on the current
// branch. An operator can add proofs, but cannot void those of another.
func (c *collection) findCurrentIndices() map[protocol.Digest]uint64 {
	latest := c.findLatestRecovery()
	if latest == nil {
		return nil
	}
	var entries []*record.CertifiedEntry
	for _, returned := range c.records {
		for _, entry := range returned.copies {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *record.CertifiedEntry) int { return cmp.Compare(b.Index, a.Index) })
	indices := make(map[protocol.Digest]uint64)
	for _, recovery := range latest.copies {
		successor := recovery // The checkpoint of an earlier entry may cover only its nearest successor.
		for _, entry := range entries {
			digest := record.ComputeEntryDigest(entry.Entry)
			index, isProven := indices[digest]
			isProven = isProven && index <= entry.Index
			if entry.Index < successor.Index && (entry.PrecedesOnBranch(recovery) || entry.PrecedesOnBranch(successor)) {
				successor = entry
			}
			if !isProven && (entry == successor || recovery.PrecedesOnBranch(entry)) {
				indices[digest] = entry.Index
			}
		}
	}
	return indices
}

// findAbandonedRecords returns the digests of the records that are not on the current branch, if the ledger has a
// recovery. Replicas of release 36c4681 supplied no proofs, so before protocol version 5 the time must agree.
func (c *collection) findAbandonedRecords() (map[protocol.Digest]bool, error) {
	view := c.GetView()
	recoveryTime, err := findRecoveryTime(view)
	if err != nil || view.GetLatestRecovery().Index == 0 {
		return nil, err
	}
	indices, isAbandoned := c.findCurrentIndices(), make(map[protocol.Digest]bool)
	for digest, returned := range c.records {
		_, isCurrent := indices[digest]
		isAbandoned[digest] = !isCurrent && (view.HasVersion5Rules() || returned.Time < recoveryTime)
	}
	return isAbandoned, nil
}

// findSupersededRecords returns the digests of the abandoned records that could override a later decision even if they
// were proposed last. It returns none unless a missing proof is conclusive: the restored ledger itself holds the
// current branch up to its recovery, and every later record was stored with a proof.
func (c *collection) findSupersededRecords() (map[protocol.Digest]bool, error) {
	view := c.GetView()
	latest := view.GetLatestRecovery()
	isLater := func(recovery *record.RecoverReferee) bool { return recovery.RestartTerm > latest.RestartTerm }
	baseSize, err := c.findBaseSize()
	if err != nil || !view.HasVersion5Rules() || latest.Index >= baseSize ||
		slices.ContainsFunc(c.listRecoveries(), isLater) {
		return nil, err
	}
	isAbandoned, err := c.findAbandonedRecords()
	isSuperseded := make(map[protocol.Digest]bool)
	for digest, returned := range c.records {
		isSuperseded[digest] = isAbandoned[digest] && setsCertificateOrAddress(returned.Body)
	}
	return isSuperseded, err
}

// setsCertificateOrAddress excludes links and enrollments: omitting one could bring a replaced spending key back, and
// their sequences order them across branches.
func setsCertificateOrAddress(body record.Body) bool {
	if signed, isAction := body.(*record.SignedAction); isAction {
		switch signed.Action.(type) {
		case *record.AddTenant, *record.AddTenantKey, *record.SetAddress, *record.MoveNode:
			return true
		}
	}
	return false
}
