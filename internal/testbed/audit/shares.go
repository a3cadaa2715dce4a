package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
)

const (
	shareListInterval = 250 * time.Millisecond
	// superseded replaces the holder count of a key whose successor is audited instead.
	superseded = -1
)

// ShareSource lists the stored shares of one operator. control.Client implements it.
type ShareSource interface {
	ListShares(ctx context.Context, visit func(control.Share) error) error
}

// ShareAudit checks the shares of some operators against the commitments that clients received.
type ShareAudit struct {
	Keys []*client.Key
	// Operators maps the name of each operator to audit to its shares.
	Operators map[string]ShareSource
	// IsCheater, if set, exempts a member from one session.
	IsCheater func(operator, sessionID string) bool
	// ReadKey, if set, returns the current generation of a key. Automatic repair may supersede a key
	// during the audit, and its old holders then erase their shares.
	ReadKey func(ctx context.Context, key *client.Key) (*client.Key, error)
	// StallTimeout is how long an operator that lacks shares may take to store its next one.
	StallTimeout time.Duration
}

// ShareResult is the outcome of a ShareAudit.
type ShareResult struct {
	Violations []string
	// ValidShareCount is the number of audited shares that match their commitments.
	ValidShareCount int
	// MinHolderCount is the fewest audited members with a valid share of any one key.
	MinHolderCount int
}

// shareSlot is where one member's share of one key is collected.
type shareSlot struct {
	key   *client.Key
	index int
	// value is the public share, or nil while the share is missing.
	value []byte
	// successor is the generation that replaced key before the share was collected.
	successor *client.Key
}

// Run collects and verifies the shares. It fails only if ctx ends.
func (a *ShareAudit) Run(ctx context.Context) (*ShareResult, error) {
	slotsByKey := make([][]*shareSlot, len(a.Keys))
	missingByOperator := make(map[string]map[uint64]*shareSlot)
	for name := range a.Operators {
		missingByOperator[name] = make(map[uint64]*shareSlot)
	}
	for keyIndex, key := range a.Keys {
		for index, name := range key.Committee {
			if missing, isAudited := missingByOperator[name]; isAudited && (a.IsCheater == nil ||
				!a.IsCheater(name, key.SessionID)) {
				missing[key.LedgerIndex] = &shareSlot{key: key, index: index + 1}
				slotsByKey[keyIndex] = append(slotsByKey[keyIndex], missing[key.LedgerIndex])
			}
		}
	}
	var violations violationList
	var workers errgroup.Group
	for name, missing := range missingByOperator {
		workers.Go(func() error {
			if err := a.collectShares(ctx, a.Operators[name], missing); err != nil {
				violations.addViolation("operator %s %v", name, err)
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	holderCounts := make([]int, len(a.Keys))
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var successors []*client.Key
	for keyIndex, key := range a.Keys {
		slots := slotsByKey[keyIndex]
		index := slices.IndexFunc(slots, func(slot *shareSlot) bool { return slot.successor != nil })
		if index >= 0 {
			successors = append(successors, slots[index].successor)
		}
		workers.Go(func() (err error) {
			if holderCounts[keyIndex], err = countValidShares(key, slots); err != nil {
				violations.addViolation("the key of vault %s at ledger index %d: %v", key.VaultID, key.LedgerIndex, err)
			}
			if index >= 0 {
				holderCounts[keyIndex] = superseded
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	result := new(ShareResult)
	holderCounts = slices.DeleteFunc(holderCounts, func(count int) bool { return count == superseded })
	for _, count := range holderCounts {
		result.ValidShareCount += count
	}
	if len(successors) > 0 {
		next := *a
		next.Keys = successors
		nextResult, err := next.Run(ctx)
		if err != nil {
			return nil, err
		}
		result.Violations, result.ValidShareCount = nextResult.Violations, result.ValidShareCount+nextResult.ValidShareCount
		holderCounts = append(holderCounts, nextResult.MinHolderCount)
	}
	result.Violations = append(violations.listSorted(), result.Violations...)
	if len(holderCounts) > 0 {
		result.MinHolderCount = slices.Min(holderCounts)
	}
	return result, nil
}

// collectShares fills and removes the slots in missing, whose keys are ledger indices, while the
// operator catches up.
func (a *ShareAudit) collectShares(ctx context.Context, source ShareSource, missing map[uint64]*shareSlot) error {
	for deadline := time.Now().Add(a.StallTimeout); len(missing) > 0; {
		previousCount := len(missing)
		listContext, cancel := context.WithTimeout(ctx, a.StallTimeout)
		err := source.ListShares(listContext, func(share control.Share) error {
			if slot := missing[share.LedgerIndex]; slot != nil && slot.index == share.Index && bytes.Equal(slot.key.PublicKey,
				share.PublicKey) {
				slot.value = share.PublicShare
				delete(missing, share.LedgerIndex)
			}
			return nil
		})
		if len(missing) == previousCount {
			a.removeSupersededSlots(listContext, missing)
		}
		cancel()
		switch {
		case len(missing) < previousCount:
			deadline = time.Now().Add(a.StallTimeout)
		case ctx.Err() != nil || time.Now().After(deadline):
			return describeMissingShares(missing, err)
		default:
			time.Sleep(shareListInterval)
		}
	}
	return nil
}

// removeSupersededSlots stops at the first key that is still current, so that an operator that is
// only catching up causes one read.
func (a *ShareAudit) removeSupersededSlots(ctx context.Context, missing map[uint64]*shareSlot) {
	for ledgerIndex, slot := range missing {
		if a.ReadKey == nil {
			return
		}
		current, err := a.ReadKey(ctx, slot.key)
		if err != nil || current.Generation <= slot.key.Generation {
			return // The share stays missing.
		}
		slot.successor = current
		delete(missing, ledgerIndex)
	}
}

func describeMissingShares(missing map[uint64]*shareSlot, listErr error) error {
	first := ^uint64(0)
	for ledgerIndex := range missing {
		first = min(first, ledgerIndex)
	}
	err := fmt.Errorf("lacks its share of %d keys, the first at ledger index %d", len(missing), first)
	if listErr != nil {
		return fmt.Errorf("%w: %w", err, listErr)
	}
	return err
}

// countValidShares checks the published commitments and the collected shares of one key.
func countValidShares(key *client.Key, slots []*shareSlot) (int, error) {
	g, commitments, err := decodeCommitments(key)
	if err != nil {
		return 0, err
	}
	slots = slices.DeleteFunc(slots, func(slot *shareSlot) bool { return slot.value == nil })
	if verifyShares(g, commitments, slots) {
		return len(slots), nil
	}
	var invalid []string
	for index, slot := range slots {
		if !verifyShares(g, commitments, slots[index:index+1]) {
			invalid = append(invalid, key.Committee[slot.index-1])
		}
	}
	return len(slots) - len(invalid), fmt.Errorf("the shares of %v do not match the commitments", invalid)
}

func decodeCommitments(key *client.Key) (group.Group, []group.Point, error) {
	id, err := group.ParseID(key.Curve)
	if err != nil {
		return nil, nil, err
	}
	g, err := group.Get(id)
	if err != nil {
		return nil, nil, err
	}
	if len(key.Commitments) == 0 || !bytes.Equal(key.Commitments[0], key.PublicKey) {
		return nil, nil, errors.New("the public key is not the first commitment")
	}
	commitments := make([]group.Point, len(key.Commitments))
	for degree, encoded := range key.Commitments {
		if commitments[degree], err = g.DecodePublicPoint(encoded); err != nil {
			return nil, nil, fmt.Errorf("commitment %d: %w", degree, err)
		}
	}
	return g, commitments, nil
}

// verifyShares checks all public shares S[i] with two multiscalar multiplications, and with none of the
// code that operators use: for random r[i], sum of r[i] S[i] = sum over k of (sum of r[i] i^k) C[k].
func verifyShares(g group.Group, commitments []group.Point, slots []*shareSlot) bool {
	weights := make([]group.Scalar, len(commitments))
	for degree := range weights {
		weights[degree] = g.NewScalar()
	}
	var factors []group.Scalar
	var shares []group.Point
	index := g.NewScalar()
	for _, slot := range slots {
		share, err := g.DecodePoint(slot.value)
		if err != nil {
			return false
		}
		var wide [64]byte
		rand.Read(wide[:])
		term := g.ReduceScalar(&wide)
		factors, shares = append(factors, g.ReduceScalar(&wide)), append(shares, share)
		index.SetUint64(uint64(slot.index))
		for _, weight := range weights {
			weight.Add(weight, term)
			term.Multiply(term, index)
		}
	}
	return g.MultiplyMany(factors, shares).Equal(g.MultiplyMany(weights, commitments))
}
