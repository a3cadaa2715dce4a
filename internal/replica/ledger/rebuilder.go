package ledger

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"golang.org/x/sync/errgroup"
)

const (
	// SegmentBytes is a segment size that keeps all cores of a Rebuilder busy.
	SegmentBytes = 4 << 20
	// maxListedInvalidRecords bounds RebuildReport.InvalidRecords.
	maxListedInvalidRecords = 1000
)

// ErrInvalidKey is wrapped by the error about a record that only Rebuilder.VerifiesKeys refuses.
var ErrInvalidKey = errors.New("a certified record of a key is invalid")

// Rebuilder derives every table of a ledger from its entries, with every check that a replica makes to apply one.
// Its memory does not grow with the ledger. It is not safe for concurrent use.
//
// Valid entries need not be the cluster's: the caller compares the checkpoint with one that it trusts, and ends with
// View.CheckStubs.
type Rebuilder struct {
	Report RebuildReport
	// VerifiesKeys repeats the verification of each key from protocol version 3, as the outside checker does. It finds an
	// invalid key that two compromised replicas have signed, at six times the CPU time. It is on for a restore, and off
	// for an archive and a peer's copy, which must not stop at such a key. See journal/restore-speed.md.
	VerifiesKeys bool
	// OmitsVaultIDs stores each vault's hash in place of its verified ID. No replica may start from such a store.
	OmitsVaultIDs bool
	// MaxSize, unless it is zero, makes AddSegment ignore the entries from that ledger index on.
	MaxSize uint64

	store           kv.Store
	ledger          *Ledger
	hasVaultHashKey bool
	stubs           stubCoverage
}

// stubCoverage follows the prune lists that the replayed entries name.
type stubCoverage struct {
	// requiredSize is the size of the shortest ledger with all of them.
	requiredSize uint64
	// completeSize is the result of GetCompleteSize.
	completeSize uint64
}

func (c *stubCoverage) addEntry(index uint64, body record.Body) {
	if pruned, isPruned := body.(*record.PrunedEntry); isPruned {
		c.requiredSize = max(c.requiredSize, pruned.ListIndex+1, pruned.SuccessorListIndex+1)
	}
	if index+1 >= c.requiredSize {
		c.completeSize = index + 1
	}
}

// RebuildReport lists the defects that one Rebuilder has tolerated.
type RebuildReport struct {
	// InvalidRecords holds the first 1,000 records that one faulty replica committed before protocol version 3.
	InvalidRecords []InvalidRecord
	// ForeignOwnerCount counts the vaults from before protocol version 3 whose hash contradicts their vault ID.
	ForeignOwnerCount uint64
	// UncheckedOwnerCount counts the vaults whose entry has no salt, if the Rebuilder has no vault hash key.
	UncheckedOwnerCount uint64
}

// InvalidRecord is a record that fails verification.
type InvalidRecord struct {
	LedgerIndex uint64
	Cause       error
}

// NewRebuilder continues the ledger in store, which is empty or was written by a Ledger or a Rebuilder.
// If vaultHashKey is nil, owners are checked by their salts, which bind no tenant before protocol version 3.
func NewRebuilder(store kv.Store, genesis *protocol.Genesis, vaultHashKey *protocol.Secret) (*Rebuilder, error) {
	loaded, err := Load(store, genesis)
	if err != nil {
		return nil, err
	}
	if vaultHashKey != nil {
		loaded.SetVaultHashKey(*vaultHashKey)
	}
	return &Rebuilder{store: store, ledger: loaded, hasVaultHashKey: vaultHashKey != nil}, nil
}

// GetView returns the ledger of the accepted segments.
func (r *Rebuilder) GetView() *View { return r.ledger.GetView() }

// GetCompleteSize returns the size of the longest prefix that has the prune lists of its stubs. The store must have
// been empty. The result is 0 if there is none beyond the genesis record.
func (r *Rebuilder) GetCompleteSize() uint64 { return r.stubs.completeSize }

// AddSegment verifies the next entries on all cores, and commits them without a sync.
// After an error, the store and the Rebuilder are as before the call.
func (r *Rebuilder) AddSegment(segment *log.Segment) error {
	if r.MaxSize > 0 && segment.Start >= r.MaxSize {
		return nil
	} else if r.MaxSize > 0 && segment.GetEnd() > r.MaxSize {
		segment = &log.Segment{Start: segment.Start, Entries: segment.Entries[:r.MaxSize-segment.Start]}
	}
	return r.addSegment(segment, func(*log.Log, *RebuildReport) error { return nil })
}

// AddStore adds the remaining entries of rows, which may be forged. See ReadStoredSegment.
func (r *Rebuilder) AddStore(ctx context.Context, rows Reader) error {
	for ctx.Err() == nil {
		segment, err := query.ReadStoredSegment(rows, r.GetView().Size, math.MaxUint64, SegmentBytes)
		if err != nil || len(segment.Entries) == 0 {
			return err
		}
		if err := r.AddSegment(segment); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// addSegment commits only if checkResult accepts the resulting log, and the report of this segment alone.
func (r *Rebuilder) addSegment(segment *log.Segment, checkResult func(*log.Log, *RebuildReport) error) error {
	if expected := r.GetView().Size; segment.Start != expected {
		return fmt.Errorf("the segment starts at ledger index %d, expected %d", segment.Start, expected)
	}
	s := &segmentReplay{Rebuilder: r, batch: r.store.NewBatch(), pendingStubs: r.stubs}
	defer s.batch.Close()
	err := s.replayEntries(segment)
	if err == nil {
		err = checkResult(&r.ledger.GetAppliedView().Log, &s.report)
	}
	if err == nil {
		err = s.batch.Commit(kv.NoSync)
	}
	if err != nil {
		return errors.Join(err, r.ledger.Reload())
	}
	r.ledger.Publish()
	r.Report.addReport(&s.report)
	r.stubs = s.pendingStubs
	return nil
}

func (r *RebuildReport) addReport(later *RebuildReport) {
	slices.SortFunc(later.InvalidRecords, func(a, b InvalidRecord) int {
		return cmp.Compare(a.LedgerIndex, b.LedgerIndex)
	})
	listedCount := min(len(later.InvalidRecords), maxListedInvalidRecords-len(r.InvalidRecords))
	r.InvalidRecords = append(r.InvalidRecords, later.InvalidRecords[:listedCount]...)
	r.ForeignOwnerCount += later.ForeignOwnerCount
	r.UncheckedOwnerCount += later.UncheckedOwnerCount
}

// segmentReplay is the state of one addSegment call.
type segmentReplay struct {
	*Rebuilder
	batch        kv.Batch
	workers      errgroup.Group
	pendingStubs stubCoverage
	// mutex guards report.InvalidRecords.
	mutex  sync.Mutex
	report RebuildReport
}

func (s *segmentReplay) replayEntries(segment *log.Segment) (err error) {
	s.workers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for offset := 0; offset < len(segment.Entries) && err == nil; offset++ {
		if err = s.replayEntry(&segment.Entries[offset]); err != nil {
			err = fmt.Errorf("ledger index %d: %w", segment.Start+uint64(offset), err)
		}
	}
	return cmp.Or(s.workers.Wait(), err)
}

func (s *segmentReplay) replayEntry(entry *log.Entry) error {
	command, err := s.decodeCommand(entry)
	if err != nil {
		return err
	}
	result, err := s.ledger.Rebuild(s.batch, *command, s.workers.Go)
	if err := cmp.Or(err, result.Rejection); err != nil {
		return err
	}
	s.pendingStubs.addEntry(result.Index, command.Body)
	view := s.ledger.GetAppliedView()
	isTolerated := !view.Rules.RequiresVerifications
	if !isTolerated && !s.VerifiesKeys {
		return nil
	}
	check, err := view.PrepareRecordCheck(result)
	if check == nil {
		return err
	}
	s.workers.Go(func() error {
		err := check()
		if err == nil {
			return nil
		}
		if !isTolerated {
			return fmt.Errorf("%w: ledger index %d: %w", ErrInvalidKey, result.Index, err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.report.InvalidRecords = append(s.report.InvalidRecords, InvalidRecord{result.Index, err})
		return nil
	})
	return nil
}

func (s *segmentReplay) decodeCommand(entry *log.Entry) (command *state.Command, err error) {
	command = new(state.Command)
	if err := wire.Decode(entry.Record, &command.Record); err != nil {
		return nil, err
	}
	if len(entry.RecoveryData) > 0 {
		command.RecoveryData = new(protocol.RecoveryData)
		if err := wire.Decode(entry.RecoveryData, command.RecoveryData); err != nil {
			return nil, fmt.Errorf("recovery data: %w", err)
		}
	}
	if open, isOpen := command.Body.(*record.Open); isOpen && log.OpensVault(open) {
		if command.Owner, err = s.verifyOwner(entry, open.VaultHash); err == nil && s.OmitsVaultIDs {
			command.Owner = &log.Owner{Tenant: command.Owner.Tenant, VaultID: hex.EncodeToString(open.VaultHash[:])}
		}
	}
	return command, err
}

// verifyOwner returns the owner to store for the first session of the vault with hash.
func (s *segmentReplay) verifyOwner(entry *log.Entry, hash protocol.Digest) (*log.Owner, error) {
	view, owner, salt := s.ledger.GetAppliedView(), entry.Owner, entry.Salt
	switch {
	case owner == nil:
		return nil, fmt.Errorf("vault %s has no owner", hash)
	case s.hasVaultHashKey:
		salt = view.DeriveSalt(*owner)
	case salt == protocol.Digest{}:
		s.report.UncheckedOwnerCount++
		return owner, nil
	}
	if view.Rules.HashesTenant {
		if hash != protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID) {
			return nil, fmt.Errorf("the owner of vault %s contradicts that hash", hash)
		}
		return owner, nil
	}
	if hash == protocol.ComputeVaultHash(salt, owner.VaultID) {
		return owner, nil
	}
	// A salt does not prove the tenant, so an archive may hold a forged one. The vault hash key finds the real one.
	for _, tenant := range view.Registry.ListTenants() {
		candidate := log.Owner{Tenant: tenant.Name, VaultID: owner.VaultID}
		if view.HasEarlierHash(candidate, hash) {
			return &candidate, nil
		}
	}
	s.report.ForeignOwnerCount++
	return owner, nil
}
