// Package archive is the referee's backup: an append-only sequence of pages of certified ledger entries, with their
// owners and recovery data. A restore rebuilds every table from them. docs/formats.md specifies the files.
package archive

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PageWriter stores pages in order.
type PageWriter interface {
	WritePage(page *Page) error
}

// Archive verifies pages, stores them and replays them. It uses no file, socket or clock.
// Only GetView may be called concurrently.
type Archive struct {
	// authority is that after the last entry.
	authority *protocol.Authority
	hasher    log.EntryHasher
	writer    PageWriter
	rebuilder *ledger.Rebuilder
	// replay runs for at most one page.
	replay errgroup.Group
	// replayLock is a semaphore of size 1, which the replay of a page holds.
	replayLock chan struct{}
}

// NewUnreplayed returns an empty archive that only verifies and stores pages. It has no view.
func NewUnreplayed(genesis *protocol.Genesis, writer PageWriter) *Archive {
	return &Archive{authority: genesis.GetAuthority(), hasher: log.NewEntryHasher(genesis), writer: writer}
}

// New returns the archive that holds the entries of rebuilder's store. writer is nil if the pages are stored already.
func New(writer PageWriter, rebuilder *ledger.Rebuilder) *Archive {
	view := rebuilder.GetView()
	return &Archive{authority: view.GetAuthority(), hasher: view.NewEntryHasher(), writer: writer, rebuilder: rebuilder,
		replayLock: make(chan struct{}, 1)}
}

// GetCheckpoint returns the size and root of the archived entries.
func (a *Archive) GetCheckpoint() *record.Checkpoint { return a.hasher.ComputeCheckpoint() }

// GetSize returns the number of archived entries, including the genesis record.
func (a *Archive) GetSize() uint64 { return a.hasher.GetSize() }

// GetView returns the ledger that the replay has produced. It holds every stored page after WaitForReplay.
func (a *Archive) GetView() *ledger.View { return a.rebuilder.GetView() }

// VerifiedPage is a page of certified entries that extends an archive.
type VerifiedPage struct {
	*Page
	// Authority has certified the page.
	Authority *protocol.Authority
	// Unproved lists the ledger indices whose private data the entries do not prove: absent recovery data, and owners
	// from before protocol version 3. One replica's word does not suffice for those.
	Unproved []uint64
	// RequiredSize is the size that a backup must reach: that in the page's last record.Backup, or that which holds the
	// lists of its pruned entries, or 0.
	RequiredSize uint64

	// hasher and finalAuthority are those after the last entry.
	hasher         log.EntryHasher
	finalAuthority *protocol.Authority
}

// VerifyPage checks that page extends the archive. It changes nothing.
func (a *Archive) VerifyPage(page *Page) (*VerifiedPage, error) {
	if page.Start != a.GetSize() {
		return nil, fmt.Errorf("a page starts at ledger index %d, expected %d", page.Start, a.GetSize())
	}
	authority, err := validity.ExtendAuthority(a.authority, page.AuthorityChanges...)
	if err != nil {
		return nil, err
	}
	if _, err := validity.VerifyCertifiedCheckpoint(authority, &page.Checkpoint, record.CertificationQuorum); err != nil {
		return nil, err
	}
	verified := &VerifiedPage{Page: page, Authority: authority, hasher: a.hasher, finalAuthority: a.authority}
	for _, entry := range page.Entries {
		verified.hasher.AddEntry(entry.Record)
	}
	if err := page.Checkpoint.VerifyConsistency(verified.hasher.ComputeCheckpoint(), page.Proof); err != nil {
		return nil, fmt.Errorf("the entries from ledger index %d on are not certified: %w", page.Start, err)
	}
	if verified.RequiredSize, err = page.Lists.VerifyPrunedEntries(&page.Segment, &page.Checkpoint); err != nil {
		return nil, err
	}
	for offset := range page.Entries {
		if err := verified.checkEntry(page.Start+uint64(offset), &page.Entries[offset]); err != nil {
			return nil, fmt.Errorf("ledger index %d: %w", page.Start+uint64(offset), err)
		}
	}
	return verified, nil
}

// ErrUnknownRecord is wrapped by the error about a certified entry that this build cannot decode.
var ErrUnknownRecord = errors.New("the record is from a newer release; upgrade this program")

func (p *VerifiedPage) checkEntry(index uint64, entry *log.Entry) error {
	var decoded record.Record
	if err := wire.Decode(entry.Record, &decoded); err != nil {
		return fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	}
	switch body := decoded.Body.(type) {
	case *record.Backup:
		p.RequiredSize = max(p.RequiredSize, body.Size)
	case *record.SignedAction:
		if change, isChange := body.Action.(*record.ChangeAuthority); isChange {
			p.finalAuthority = p.Authority.FindByNumber(change.Number)
		}
		if p.finalAuthority == nil {
			return errors.New("the page omits this authority change, so a replaced key may have signed it")
		}
	}
	isProved, err := entry.CheckPrivateData(decoded.Body)
	if !isProved {
		p.Unproved = append(p.Unproved, index)
	}
	return err
}

// AppendPage stores the latest result of VerifyPage, and starts its replay, so that the caller reads the next page
// meanwhile. The caller must end with WaitForReplay. After an error, the archive must be reopened.
func (a *Archive) AppendPage(page *VerifiedPage) error {
	if len(page.Entries) == 0 {
		return a.WaitForReplay()
	}
	page.AuthorityChanges = page.Authority.ListChanges(a.authority.Number)
	if a.writer != nil {
		if err := a.writer.WritePage(page.Page); err != nil {
			return err
		}
	}
	a.authority, a.hasher = page.finalAuthority, page.hasher
	if err := a.WaitForReplay(); err != nil || a.rebuilder == nil {
		return err
	}
	a.replay.Go(func() error {
		a.replayLock <- struct{}{}
		defer func() { <-a.replayLock }()
		return a.rebuilder.AddSegment(&page.Segment)
	})
	return nil
}

// WaitForReplay returns once the replay has ended, with its first error.
func (a *Archive) WaitForReplay() error { return a.replay.Wait() }

// replayStoredPage is VerifyPage and AppendPage for an archive without a writer.
func (a *Archive) replayStoredPage(page *Page) error {
	verified, err := a.VerifyPage(page)
	if errors.Is(err, ErrUnknownRecord) {
		return err
	} else if err != nil {
		return newDamageError("%v", err)
	}
	return a.AppendPage(verified)
}

// MayLackRelease reports whether view lacks recovery data from ledger index settledSize on. A replica omits the data
// that any of its entries has released, so the releasing reshare may lie beyond view, and a restore of view would leave
// members without a share. Such a view must not be recorded. settledSize is the size that the archive had before it
// last copied every committed entry: data that is still missing below it is lost to the replicas too.
// The same holds for a view with a pruned entry whose list, and so perhaps whose successor, lies beyond it.
func MayLackRelease(view *ledger.View, settledSize uint64) (bool, error) {
	if err := view.CheckStubs(); errors.Is(err, state.ErrUnprovedStub) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	indices, err := view.ListMissingRecoveryData(settledSize, 1)
	return len(indices) > 0, err
}

// FindRecordableView returns the replayed ledger, or nil if MayLackRelease holds for it. It is safe from any goroutine.
// It excludes the replay, because a view reads the current rows: a later release would hide its missing data.
func (a *Archive) FindRecordableView(settledSize uint64) (*ledger.View, error) {
	a.replayLock <- struct{}{}
	defer func() { <-a.replayLock }()
	view := a.GetView()
	if mayLackRelease, err := MayLackRelease(view, settledSize); mayLackRelease || err != nil {
		return nil, err
	}
	return view, nil
}

// SignRecord returns the record by which an administrator or an archivist states that a backup holds view.
func SignRecord(view *ledger.View, key signature.Signer) (_ *record.Backup, err error) {
	backup := &record.Backup{Size: view.Size, Root: view.ComputeCheckpoint().Root, Administrator: key.GetPublicKey()}
	backup.Signature, err = key.SignDigest(backup.ComputeDigest(view.Genesis.ClusterID))
	return backup, err
}
