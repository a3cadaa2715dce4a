package witness_test

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// storePieces requires the acknowledgement of one segment per entry from start to end.
func (f *fixture) storePieces(term, start, end uint64) (headers []*segment.Header) {
	f.Helper()
	if status := f.GetStatus(); term > status.Term || term > 0 && status.Head.Size == 0 {
		f.RaiseTerm(term)
		f.loop.Advance(segment.LeaseWait)
	}
	for ; start < end; start++ {
		piece := mainBranch.buildPiece(term, start, start+1)
		f.deliverMessage(0, piece)
		for _, request := range takeMessages[*message.ConsistencyRequest](f, 0) {
			f.deliverMessage(0, mainBranch.proveConsistency(request))
		}
		f.requireAcknowledgements(piece)
		headers = append(headers, &piece.Header.Header)
	}
	return headers
}

func (f *fixture) listFileNames() []string {
	return slices.Sorted(maps.Keys(protocoltest.Require(f.directory.ListFiles())))
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// requireNoDenial returns the listing.
func (f *fixture) requireNoDenial(term uint64, acknowledged []*segment.Header) listing {
	f.Helper()
	listed := f.listHeaders(term, 0)
	for _, header := range acknowledged {
		if listed.deniesHeader(header) {
			f.Fatalf("the witness denies the acknowledged segment of term %d that ends at %d", header.Term, header.End.Size)
		}
	}
	return listed
}

func TestDeletionRaisesTheFirstPositionAcrossTerms(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.respondWithLedgerSize(0, 1)
	// The second term continues a shorter ledger, as after a last resort.
	headers := append(f.storePieces(0, 500, 520), f.storePieces(1, 10, 60)...)
	for range 2 {
		status, listed := f.GetStatus(), f.requireNoDenial(1, headers)
		if status.Size > smallLimits.MaxSize || status.Size < smallLimits.MaxSize/2 {
			t.Errorf("the store has %d bytes, expected nearly %d", status.Size, smallLimits.MaxSize)
		}
		expected := segment.Position{Term: 1, Index: listed.headers[0].Header.Start.Size}
		if *status.FirstPosition != expected || expected.Index <= 10 {
			t.Errorf("the first position is %+v, expected %+v", *status.FirstPosition, expected)
		}
		f.requireRetainedPosition(expected)
		f.startOnDisk(f.disk.Crash(0))
	}
}

func (f *fixture) requireRetainedPosition(expected segment.Position) {
	f.Helper()
	f.deliverMessage(0, &message.HeadRequest{Nonce: 1})
	if actual := takeOnlyMessage[*message.HeadReport](f, 0).RetainedPosition; actual == nil || *actual != expected {
		f.Errorf("the retained position is %+v, expected %+v", actual, expected)
	}
}

func TestAYoungStoreRetainsThePiecesBeforeItsFirstPosition(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	f.respondWithLedgerSize(0, 5)
	f.requireRetainedPosition(segment.Position{Index: 5})
	f.storePieces(0, 2, 6)
	for range 2 {
		f.requireRetainedPosition(segment.Position{Index: 2})
		f.restartWitness()
	}
}

// TestAPowerLossAtEveryWriteKeepsTheCoverage matters because all witnesses can lose power in one disaster.
func TestAPowerLossAtEveryWriteKeepsTheCoverage(t *testing.T) {
	f := newFixture(t, witness.Limits{MaxSize: 1 << 20, FileSize: 3 << 10})
	f.respondWithLedgerSize(0, 1)
	var headers []*segment.Header
	tornCount := 0
	for size := uint64(1); size < 6; size++ {
		base := f.disk.Clone()
		for successCount := range 6 {
			for keptCount := range successCount + 1 {
				f.startOnDisk(base.Clone())
				f.listHeaders(0, 0)
				f.disk.FailAfter(successCount)
				f.deliverMessage(0, mainBranch.buildPiece(0, size, size+1))
				if len(takeMessages[*message.SegmentAcknowledgement](f, 0)) == 0 && keptCount > 0 {
					tornCount++
				}
				f.startOnDisk(f.disk.Crash(keptCount))
				expected := slices.Concat(headers, f.storePieces(0, size, size+2))
				f.restartWitness()
				if listed := f.requireNoDenial(0, expected); !listed.coversHeader(expected[0]) {
					t.Fatalf("a power loss after %d writes at size %d has reduced the coverage", successCount, size)
				}
			}
		}
		f.startOnDisk(base)
		headers = append(headers, f.storePieces(0, size, size+1)...)
	}
	if tornCount == 0 {
		t.Error("no write was torn")
	}
}

func TestDamageNeverCausesADenialOrUndoesAFence(t *testing.T) {
	f := newFixture(t, witness.Limits{MaxSize: 1 << 20, FileSize: 3 << 10})
	f.respondWithLedgerSize(0, 1)
	headers := f.storePieces(0, 1, 9)
	f.deliverMessage(0, buildFence(5))
	headers = append(headers, f.storePieces(5, 9, 11)...)
	base, sizes := f.disk.Clone(), protocoltest.Require(f.directory.ListFiles())
	if len(sizes) < 4 {
		t.Fatalf("the store has the files %v, expected at least 4", sizes)
	}
	checkDamage := func(damage func() error) {
		for _, isRestarted := range []bool{false, true} {
			f.startOnDisk(base.Clone())
			f.listHeaders(5, 0)
			f.requireSuccess(damage())
			if isRestarted {
				f.restartWitness()
			}
			f.requireNoDenial(5, headers)
			if status := f.GetStatus(); status.Term != 5 || status.Head.Size != 11 {
				t.Fatalf("the status is %+v, expected term 5 and a head of size 11", status)
			}
		}
		f.respondWithLedgerSize(5, 11)
		next := f.storePieces(5, 11, 12)
		f.restartWitness()
		if listed := f.requireNoDenial(5, slices.Concat(headers, next)); !listed.coversHeader(next[0]) {
			t.Fatal("the store does not cover a segment after the damage")
		}
	}
	for name, size := range sizes {
		checkDamage(func() error { return f.directory.RemoveFile(name) })
		for offset := int64(0); offset < size; offset += 97 {
			checkDamage(func() error { return f.directory.TruncateFile(name, offset) })
			checkDamage(func() error { return f.directory.WriteFile(name, offset, make([]byte, size-offset), kv.Sync) })
			checkDamage(func() error { return f.flipByte(name, offset) })
		}
	}
}

func (f *fixture) flipByte(name string, offset int64) error {
	data := protocoltest.Require(f.directory.ReadFile(name, offset, 1))
	return f.directory.WriteFile(name, offset, []byte{^data[0]}, kv.Sync)
}

func TestALaterBatchRevealsDamageBeyondAStaleWatermark(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	f.respondWithLedgerSize(0, 1)
	staleWatermark, size := protocoltest.Require(f.directory.ReadFile("watermark", 0, 512)), f.GetStatus().Size
	headers := f.storePieces(0, 1, 3)
	f.requireSuccess(f.directory.WriteFile("watermark", 0, staleWatermark, kv.Sync))
	f.requireSuccess(f.flipByte(f.listFileNames()[0], size+1))
	f.restartWitness()
	if listed := f.requireNoDenial(0, headers); len(listed.headers) != 1 || f.GetStatus().Head.Size != 3 {
		t.Errorf("the store lists %d headers, expected the intact one as its head", len(listed.headers))
	}
}

// fullDirectory writes only half of each write to the log while isFull is set.
type fullDirectory struct {
	filedir.Directory
	isFull bool
}

func (d *fullDirectory) WriteFile(name string, offset int64, data []byte, durability kv.Durability) error {
	if d.isFull && name != "watermark" {
		_ = d.Directory.WriteFile(name, offset, data[:len(data)/2], durability)
		return syscall.ENOSPC
	}
	return d.Directory.WriteFile(name, offset, data, durability)
}

func TestAFullDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	directory := &fullDirectory{Directory: filedir.NewOSDirectory(t.TempDir())}
	f := &fixture{TB: t, directory: directory}
	f.restartWitness()
	f.respondWithLedgerSize(0, 1)
	headers := f.storePieces(0, 1, 3)
	directory.isFull = true
	for range 3 {
		f.deliverMessage(0, mainBranch.buildPiece(0, 3, 4))
		f.loop.Advance(time.Second)
	}
	f.requireAcknowledgements()
	f.deliverMessage(0, &message.HeadRequest{Nonce: 1})
	f.deliverMessage(0, buildFence(5))
	if refusal := takeOnlyMessage[*message.FenceResponse](f, 0).Refusal; !strings.Contains(refusal, "no space") ||
		!takeOnlyMessage[*message.HeadReport](f, 0).IsFailing {
		t.Errorf("the witness does not report the full disk, and refuses the fence with %q", refusal)
	}
	directory.isFull = false
	f.loop.Advance(time.Second)
	headers = append(headers, f.storePieces(5, 3, 5)...)
	f.requireSuccess(f.GetStatus().Failure)
	f.restartWitness()
	if listed := f.requireNoDenial(5, headers); len(listed.headers) != 4 || !listed.coversHeader(headers[0]) {
		t.Errorf("the store lists %d headers, expected 4 and full coverage", len(listed.headers))
	}
}

func TestDeletingTheDirectoryOfARunningWitnessEndsItsCoverage(t *testing.T) {
	path := t.TempDir() + "/witness"
	f := &fixture{TB: t, directory: filedir.NewOSDirectory(path)}
	f.restartWitness()
	f.respondWithLedgerSize(0, 1)
	headers := f.storePieces(0, 1, 3)
	f.requireSuccess(os.RemoveAll(path))
	f.deliverMessage(0, mainBranch.buildPiece(0, 3, 4))
	f.requireAcknowledgements()
	f.loop.Advance(time.Second)
	f.respondWithLedgerSize(0, 4)
	headers = append(headers, f.storePieces(0, 3, 5)...)
	if listed := f.requireNoDenial(0, headers); !listed.coversHeader(headers[3]) {
		t.Error("the new store does not cover a later segment")
	}
}

func TestTheStoreOfAnotherOperatorIsRefused(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	f.storePieces(0, 1, 2)
	options := f.buildOptions()
	options.SigningKey = testGenesis.Operators[1].SigningKey
	if _, err := witness.New(options); err == nil || !strings.Contains(err.Error(), "witness_directory") {
		t.Errorf("the error is %v, expected one that names witness_directory", err)
	}
}

func TestRandomFaultsNeverCauseAFalseDenial(t *testing.T) {
	for seed := range uint64(30) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, smallLimits)
		var headers []*segment.Header
		term, size := uint64(0), uint64(1)
		for range 60 {
			switch names := f.listFileNames(); random.IntN(8) {
			case 0:
				f.disk.FailAfter(random.IntN(8))
				piece := mainBranch.buildPieces(term, size, size+1, 1+random.IntN(3000))[0]
				f.deliverMessage(0, piece)
				if size++; len(takeMessages[*message.SegmentAcknowledgement](f, 0)) > 0 {
					headers = append(headers, &piece.Header.Header)
				}
				takeMessages[*message.ConsistencyRequest](f, 0)
				f.startOnDisk(f.disk.Crash(random.IntN(f.disk.CountUnsynced() + 1)))
			case 1:
				if len(names) > 0 {
					f.requireSuccess(f.directory.RemoveFile(names[random.IntN(len(names))]))
					f.restartWitness()
				}
			case 2:
				term, size = term+1, 1+random.Uint64N(size)
			case 3:
				f.respondWithLedgerSize(term, size)
			default:
				headers = append(headers, f.storePieces(term, size, size+2)...)
				size += 2
			}
			f.requireNoDenial(f.GetStatus().Term, headers)
		}
	}
}
