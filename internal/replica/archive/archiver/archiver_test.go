package archiver_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// replicas serves one ledger on five links, and holds the archive. Link 0, which is asked first, may lie.
type replicas struct {
	*ledgertest.Fixture
	mutex  sync.Mutex
	memory *archivetest.Memory
	// editPage changes the pages of link 0, which serves staleView if that is set.
	editPage  func(*archive.Page)
	staleView *ledger.View
	// certifiedView, if set, ends the pages of every link, although its store holds later entries.
	certifiedView *ledger.View
	// intercept runs before each page request, and fails it.
	intercept func(ctx context.Context, linkIndex int) error
	// claimedSigner, if set, names the signer of a page of link 0.
	claimedSigner func() uint8
	dropsRecords  bool
	onRecord      func(*record.Backup)
	storageError  error
	// secrets, if set, holds the archive secret of each link.
	secrets          [][]byte
	protocolVersions [protocol.RefereeCount]uint32
}

// newReplicas returns a ledger with a key of protocol version 1 and a disputed one of version 3.
func newReplicas() *replicas {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.IssueKey("earlier", group.Ed25519)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	session := f.OpenSession("later", group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	f.CommitIssue(session, keyRecord, recoveryData)
	return &replicas{Fixture: f, memory: archivetest.NewMemory(f.Genesis)}
}

func (*replicas) GetEndpointCount() int { return protocol.RefereeCount }
func (*replicas) GetLinkCount() int     { return protocol.RefereeCount }

func (r *replicas) ReadArchivePage(
	ctx context.Context, linkIndex int, request *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	if r.intercept != nil {
		if err := r.intercept(ctx, linkIndex); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, signer := cmp.Or(r.certifiedView, r.GetView()), uint8(linkIndex)
	if linkIndex == 0 && r.staleView != nil {
		view = r.staleView
	}
	page, err := archive.ReadPage(ledgertest.CertifyView(view, record.CertificationQuorum), request.GetPin().GetSize(),
		int(cmp.Or(request.GetMaxPageBytes(), archive.MaxPageSize)))
	if err != nil {
		return nil, client.ErrLedgerDiverged
	}
	if linkIndex == 0 && r.editPage != nil {
		r.editPage(page)
	}
	if linkIndex == 0 && r.claimedSigner != nil {
		signer = r.claimedSigner()
	}
	encoded, secret := wire.Encode(page), []byte(nil)
	if r.secrets != nil {
		secret = r.secrets[linkIndex]
	}
	signed := protocoltest.NewKey(r.Genesis.Referees[linkIndex].Name).Sign(
		archive.ComputePageDigest(r.Genesis.ClusterID, encoded, secret))
	return &keyforgev1.ReadArchivePageResponse{Page: encoded, ArchiveSecret: secret,
		ProtocolVersion: r.protocolVersions[linkIndex],
		Approval:        wire.Encode(&protocol.Approval{Signer: signer, Signature: signed})}, nil
}

func (r *replicas) SubmitBackupRecord(_ context.Context, _ int, encoded []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var decoded record.Record
	if err := wire.Decode(encoded, &decoded); err != nil || r.dropsRecords {
		return err
	}
	if r.onRecord != nil {
		r.onRecord(decoded.Body.(*record.Backup))
	}
	return r.SubmitCommand(&state.Command{Record: decoded}).Rejection
}

func (r *replicas) openFiles(path string) archive.Files {
	return archive.Files{Location: archive.Directory(path), Genesis: r.Genesis, Key: archivetest.Key}
}

func (r *replicas) newArchiver() *archiver.Archiver {
	return archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: r.memory.Archive, Timeout: time.Minute,
		CheckStorage: func(context.Context, *ledger.View) error { return r.storageError },
		Key:          protocoltest.NewKey(r.Genesis.Administrators[0].Name), Logger: slog.New(slog.DiscardHandler)})
}

// retireEpoch makes an erasure wait for a backup.
func (r *replicas) retireEpoch() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	admit := &record.Admit{Admission: ledgertest.NewAdmission(r.Genesis, "added", "added")}
	r.CommitBody(admit.ProveTicket(r.Genesis.ClusterID, r.VRFKey))
	keyring := protocol.NewKeyring(r.Genesis.ClusterID, protocoltest.NewKey("added"), 1, [32]byte{1})
	r.CommitBody(&record.RegisterEpoch{Operator: 4, Keys: keyring.GetEpochKeys()})
	r.CommitBody(r.SignAction(&record.Retire{Operator: "added", Immediate: true}))
	r.CommitBody(&record.RetireEpoch{EpochID: record.EpochID{Operator: 4, Epoch: 1}})
}

func (r *replicas) getRecordedSize() uint64 { return protocoltest.Require(r.GetView().GetBackupSize()) }

func (r *replicas) requireCurrentArchive(t *testing.T) {
	t.Helper()
	var archived []log.Entry
	for _, page := range r.memory.Pages {
		archived = append(archived, page.Entries...)
	}
	expected := protocoltest.Require(r.GetView().ReadSegment(1, archive.MaxPageSize))
	if !slices.Equal(wire.Encode(&log.Segment{Start: 1, Entries: archived}), wire.Encode(expected)) {
		t.Errorf("the %d archived entries differ from the ledger's %d", len(archived), len(expected.Entries))
	}
}

func editEntries(edit func(*log.Entry)) func(*archive.Page) {
	return func(page *archive.Page) {
		for index := range page.Entries {
			edit(&page.Entries[index])
		}
	}
}

func forgeTenant(entry *log.Entry) {
	if entry.Owner != nil {
		entry.Owner.Tenant = "thief"
	}
}

func waitForDeadline(ctx context.Context, linkIndex int) error {
	if linkIndex == 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestOneLyingReplicaCannotChangeOrShortenTheArchive(t *testing.T) {
	for name, startLying := range map[string]func(*replicas){
		"forged tenants":        func(r *replicas) { r.editPage = editEntries(forgeTenant) },
		"omitted recovery data": func(r *replicas) { r.editPage = editEntries(func(e *log.Entry) { e.RecoveryData = nil }) },
		"omitted salts":         func(r *replicas) { r.editPage = editEntries(func(e *log.Entry) { clear(e.Salt[:]) }) },
		"a changed entry":       func(r *replicas) { r.editPage = editEntries(func(e *log.Entry) { e.Record[1]++ }) },
		"no response":           func(r *replicas) { r.intercept = waitForDeadline },
		"a stale ledger": func(r *replicas) {
			r.staleView = r.GetView()
			r.IssueKey("latest", group.Ed25519)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newReplicas()
				startLying(r)
				protocoltest.Require(0, r.newArchiver().CatchUp(t.Context()))
				r.requireCurrentArchive(t)
			})
		})
	}
}

func TestReleasedRecoveryDataNeedsTwoReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas()
		r.IssueKey("later", group.Ed25519) // The next generation releases the recovery data.
		protocoltest.Require(0, r.newArchiver().CatchUp(t.Context()))
		r.requireCurrentArchive(t)
		page := protocoltest.Require(archivetest.NewMemory(r.Genesis).VerifyPage(r.memory.Pages[0]))
		if len(page.Unproved) != 2 {
			t.Errorf("indices %v are unproved, expected one owner and one recovery", page.Unproved)
		}
	})
}

func TestOneReplicaCannotConfirmItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, signer := newReplicas(), uint8(0)
		r.editPage, r.claimedSigner = editEntries(forgeTenant), func() uint8 { signer ^= 1; return signer }
		r.intercept = func(_ context.Context, linkIndex int) error {
			if linkIndex > 0 {
				return client.ErrUnavailable
			}
			return nil
		}
		if err := r.newArchiver().CatchUp(t.Context()); !errors.Is(err, client.ErrUnavailable) || len(r.memory.Pages) > 0 {
			t.Errorf("archived %d pages with error %v, expected none and ErrUnavailable", len(r.memory.Pages), err)
		}
	})
}

func TestArchiveIsRecordedOnlyIfItIsIntactAndAnErasureWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas()
		requireOutcome := func(isRecorded bool, expectedError string) {
			t.Helper()
			extender := r.newArchiver()
			protocoltest.Require(0, extender.CatchUp(t.Context()))
			size, err := extender.RecordArchive(t.Context())
			if size != r.getRecordedSize() || (size > 0) != isRecorded || (err == nil) != (expectedError == "") ||
				err != nil && !strings.Contains(err.Error(), expectedError) {
				t.Fatalf("Record returned %d and %v, and the ledger records %d", size, err, r.getRecordedSize())
			}
		}
		requireOutcome(false, "")
		r.retireEpoch()
		r.storageError = archive.ErrDamaged
		requireOutcome(false, "is damaged")
		r.storageError, r.dropsRecords = nil, true
		requireOutcome(false, "was not recorded")
		r.dropsRecords = false
		requireOutcome(true, "")
	})
}

func TestOvertakenBackupContinuesUntilItHoldsTheRecordedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, requestCount := newReplicas(), 0
		r.intercept = func(context.Context, int) error {
			requestCount++
			if requestCount < 12 {
				r.CommitBody(ledgertest.NewBackup(r.GetView()))
				r.CommitBody(ledgertest.NewBackup(r.GetView()))
			}
			return nil
		}
		protocoltest.Require(0, r.newArchiver().CatchUp(t.Context()))
		r.requireCurrentArchive(t)
		if requestCount < 12 {
			t.Errorf("the backup ended after %d requests, while others were being recorded", requestCount)
		}
	})
}

func TestFollowOutlastsAnOutageAndStopsAtALostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startTime, result := newReplicas(), time.Now(), make(chan error)
		r.intercept = func(ctx context.Context, linkIndex int) error {
			switch elapsed := time.Since(startTime); {
			case elapsed < 10*time.Minute:
				return client.ErrUnavailable
			case elapsed > 12*time.Minute:
				return client.ErrLedgerDiverged
			}
			return waitForDeadline(ctx, linkIndex)
		}
		go func() { result <- r.newArchiver().FollowLedger(t.Context()) }()
		time.Sleep(11 * time.Minute)
		if size := r.getRecordedSize(); size != 0 {
			t.Errorf("recorded %d entries, although no erasure waits", size)
		}
		r.retireEpoch()
		time.Sleep(5 * time.Second)
		if size := r.memory.GetView().Size; size != r.GetView().Size || r.getRecordedSize() == 0 {
			t.Errorf("archived %d of %d entries and recorded %d", size, r.GetView().Size, r.getRecordedSize())
		}
		if err := <-result; !errors.Is(err, archiver.ErrDiverged) {
			t.Errorf("the error is %v, expected ErrDiverged", err)
		}
		r.requireCurrentArchive(t)
	})
}

// slowCommitStore returns from a commit long after its rows are visible, as a preempted goroutine does.
type slowCommitStore struct{ kv.Store }

type slowCommitBatch struct{ kv.Batch }

func (s slowCommitStore) NewBatch() kv.Batch { return slowCommitBatch{s.Store.NewBatch()} }

func (b slowCommitBatch) Commit(durability kv.Durability) error {
	defer time.Sleep(time.Second)
	return b.Batch.Commit(durability)
}

// A restore of the first page alone would lack the recovery data, and the reshare for which it was released.
func TestArchiveIsNotRecordedBeforeTheReshareThatReleasedItsRecoveryData(t *testing.T) {
	for _, isFollowing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplicas()
			r.memory.Archive = archive.New(r.memory,
				protocoltest.Require(ledger.NewRebuilder(slowCommitStore{kvtest.NewMemory()}, r.Genesis, nil)))
			r.retireEpoch()
			r.certifiedView = r.GetView()
			reshareIndex := r.IssueKey("later", group.Ed25519).Index
			protocoltest.Require(0, r.newArchiver().CatchUp(t.Context()))
			r.certifiedView = nil
			outageEnd := time.Now().Add(10 * time.Second)
			r.intercept = func(context.Context, int) error {
				if time.Now().Before(outageEnd) {
					return client.ErrUnavailable
				}
				return nil
			}
			var firstSize uint64
			r.onRecord = func(backup *record.Backup) { firstSize = cmp.Or(firstSize, backup.Size) }
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if isFollowing {
				_ = r.newArchiver().FollowLedger(ctx) // Ends with ctx.
			} else {
				protocoltest.Require(r.newArchiver().RecordArchive(ctx))
			}
			if firstSize <= reshareIndex {
				t.Errorf("the first record has size %d, expected more than %d; isFollowing is %t", firstSize, reshareIndex,
					isFollowing)
			}
		})
	}
}
