package witness_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
)

func TestAPieceIsAcknowledgedToAllReplicasAfterItsSync(t *testing.T) {
	f, piece := newFixture(t, witness.DefaultLimits), mainBranch.buildPiece(0, 1, 3)
	f.HandleMessage(1, piece)
	f.HandleMessage(2, piece)
	f.requireAcknowledgements()
	f.loop.Advance(0)
	for replica := range protocol.RefereeCount {
		takeOnlyMessage[*message.SegmentAcknowledgement](f, replica)
	}
	writeCount := f.disk.CountWrites()
	f.deliverMessage(3, piece)
	takeOnlyMessage[*message.SegmentAcknowledgement](f, 3)
	f.requireAcknowledgements()
	if f.disk.CountWrites() != writeCount {
		t.Error("a repeated piece was written again")
	}
	f.startOnDisk(f.disk.Crash(0))
	if listed := f.listHeaders(0, 0); len(listed.headers) != 1 || !listed.containsHeader(&piece.Header.Header) {
		t.Errorf("the store lists %d headers after a power loss, expected the acknowledged one", len(listed.headers))
	}
}

func TestInvalidPiecesChangeNothing(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	for name, corrupt := range map[string]func(*message.SegmentPiece){
		"one signature":           func(p *message.SegmentPiece) { p.Header.Approvals = p.Header.Approvals[:1] },
		"a modified term":         func(p *message.SegmentPiece) { p.Header.Term++ },
		"modified data":           func(p *message.SegmentPiece) { p.Piece.Data[0]++ },
		"another witness's piece": func(p *message.SegmentPiece) { *p = *mainBranch.buildPieces(5, 1, 3, 600)[1] },
	} {
		piece := mainBranch.buildPiece(5, 1, 3)
		corrupt(piece)
		f.deliverMessage(0, piece)
		f.requireAcknowledgements()
		if status := f.GetStatus(); status.Term != 0 || status.Head.Size != 0 {
			t.Errorf("a piece with %s has led to the status %+v", name, status)
		}
	}
	valid := mainBranch.buildPiece(5, 1, 3)
	f.deliverAfterLeaseWait(valid)
	f.requireAcknowledgements(valid)
}

func TestGapsAndOverlapsNeedAProof(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	first, afterGap, next := mainBranch.buildPiece(0, 1, 3), mainBranch.buildPiece(0, 5, 8), mainBranch.buildPiece(0, 8, 9)
	f.deliverMessage(0, first)
	f.deliverMessage(1, afterGap)
	f.deliverMessage(2, next)
	f.requireAcknowledgements(first)
	f.deliverMessage(1, mainBranch.proveConsistency(takeOnlyMessage[*message.ConsistencyRequest](f, 1)))
	f.requireAcknowledgements(afterGap, next)

	late, overlapping := mainBranch.buildPiece(0, 3, 5), mainBranch.buildPiece(0, 1, 7)
	f.deliverMessage(3, late)
	f.deliverMessage(3, overlapping)
	f.requireAcknowledgements(late)
	f.deliverMessage(3, mainBranch.proveConsistency(takeOnlyMessage[*message.ConsistencyRequest](f, 3)))
	f.requireAcknowledgements(overlapping)
	if head := f.GetStatus().Head; head != mainBranch.getBoundary(9) {
		t.Errorf("the head has size %d, expected 9", head.Size)
	}
}

func TestNoForkIsAcknowledgedWithinATerm(t *testing.T) {
	f, fork := newFixture(t, witness.DefaultLimits), newBranch(4)
	common, head := mainBranch.buildPiece(0, 1, 3), mainBranch.buildPiece(0, 3, 6)
	f.deliverMessage(0, common)
	// This proof is valid for the head at the time of its request.
	f.deliverMessage(1, fork.buildPiece(0, 4, 9))
	staleProof := fork.proveConsistency(takeOnlyMessage[*message.ConsistencyRequest](f, 1))
	f.deliverMessage(0, head)
	f.deliverMessage(1, staleProof)
	f.deliverMessage(1, fork.proveConsistency(takeOnlyMessage[*message.ConsistencyRequest](f, 1)))
	f.requireAcknowledgements(common, head)

	f.startOnDisk(f.disk.Crash(0))
	for _, end := range []uint64{5, 6, 7} {
		f.deliverMessage(1, fork.buildPiece(0, 3, end))
		for _, request := range takeMessages[*message.ConsistencyRequest](f, 1) {
			f.deliverMessage(1, fork.proveConsistency(request))
		}
	}
	f.requireAcknowledgements()
	next, recovered := mainBranch.buildPiece(0, 6, 7), fork.buildPiece(1, 3, 5)
	f.deliverMessage(0, next)
	f.deliverAfterLeaseWait(recovered)
	f.requireAcknowledgements(next, recovered)
	if status := f.GetStatus(); status.Term != 1 || status.Head != fork.getBoundary(5) {
		t.Errorf("the status is %+v, expected term 1 and a head of size 5", status)
	}
}

func TestNoSegmentOfANewTermIsStoredWhileAnEarlierTermCanHaveALease(t *testing.T) {
	f, first := newFixture(t, witness.DefaultLimits), mainBranch.buildPiece(5, 1, 3)
	f.deliverMessage(0, buildFence(5))
	for _, restarts := range []bool{false, true} {
		if restarts { // The witness no longer knows when it has accepted the fence.
			f.restartWitness()
		}
		f.loop.Advance(segment.LeaseWait - 1)
		f.deliverMessage(0, first)
		f.requireAcknowledgements()
	}
	f.loop.Advance(1)
	f.deliverMessage(0, first)
	f.requireAcknowledgements(first)
	f.restartWitness()
	second := mainBranch.buildPiece(5, 3, 4)
	f.deliverMessage(0, second)
	f.requireAcknowledgements(second)
}

func TestAFenceStopsEarlierTermsPermanently(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	unsigned := buildFence(9)
	unsigned.Fence.Approvals = nil
	f.deliverMessage(0, unsigned)
	if refusal := takeOnlyMessage[*message.FenceResponse](f, 0).Refusal; !strings.Contains(refusal, "quorum") {
		t.Errorf("the refusal of an unsigned fence is %q", refusal)
	}
	writing, queued := mainBranch.buildPiece(0, 1, 2), mainBranch.buildPiece(0, 2, 3)
	for _, m := range []message.Message{writing, queued, buildFence(5), mainBranch.buildPiece(0, 3, 4),
		&message.HeaderListRequest{Term: 5}} {
		f.HandleMessage(0, m)
	}
	if len(takeMessages[*message.FenceResponse](f, 0)) > 0 {
		t.Fatal("the witness has confirmed a fence before its sync")
	}
	f.loop.Advance(0)
	f.requireAcknowledgements(writing, queued)
	if page := takeOnlyMessage[*message.HeaderList](f, 0); page.Term == 5 && len(page.Headers) != 2 {
		t.Errorf("a page of the fence's term has %d headers, expected 2", len(page.Headers))
	}
	if response := takeOnlyMessage[*message.FenceResponse](f, 0); response.Refusal != "" || response.Term != 5 {
		t.Errorf("the response is %+v, expected term 5 without a refusal", response)
	}
	takeOnlyMessage[*message.HeadReport](f, 0)

	f.startOnDisk(f.disk.Crash(0))
	f.deliverMessage(0, queued)
	f.requireAcknowledgements()
	if report := takeOnlyMessage[*message.HeadReport](f, 0); report.Term != 5 || report.Head.Size != 0 {
		t.Errorf("the report is %+v, expected term 5 without a head", report)
	}
	f.deliverMessage(0, buildFence(4))
	if refusal := takeOnlyMessage[*message.FenceResponse](f, 0).Refusal; !strings.Contains(refusal, "term 5") {
		t.Errorf("the refusal of an earlier fence is %q", refusal)
	}
	if earlier, current := f.listHeaders(4, 0), f.listHeaders(5, 2); len(earlier.headers) != 0 ||
		earlier.pages[0].FirstPosition != nil || len(current.headers) != 1 {
		t.Errorf("the listings have %d and %d headers, expected 0 and 1", len(earlier.headers), len(current.headers))
	}
}

func TestAnEmptyStoreTakesItsFirstPositionFromThreeFreshResponses(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	f.RaiseTerm(3)
	f.deliverMessage(0, new(message.HeadRequest))
	takeOnlyMessage[*message.LedgerSizeRequest](f, 0)
	f.deliverMessage(0, mainBranch.buildPiece(3, 1, 2)) // It repeats the request at once.
	nonce := takeOnlyMessage[*message.LedgerSizeRequest](f, 0).Nonce
	respond := func(replica int, nonce, term, size uint64, signatureCount int) {
		t.Helper()
		if position := f.GetStatus().FirstPosition; position != nil {
			t.Fatalf("the first position is %+v before the third valid response", position)
		}
		response := &message.LedgerSizeResponse{Nonce: nonce, Term: term, Checkpoint: mainBranch.certifyCheckpoint(size)}
		response.Checkpoint.Approvals = response.Checkpoint.Approvals[:signatureCount]
		f.deliverMessage(replica, response)
	}
	respond(0, nonce, 99, 2, 3)
	respond(0, nonce, 99, 2, 3)
	respond(1, nonce, 3, 40, 3)
	respond(2, nonce+1, 3, 10, 3)
	respond(3, nonce, 3, 900, 2)
	respond(4, nonce, 2, 10, 3)
	f.loop.Advance(time.Second)
	if len(takeMessages[*message.LedgerSizeRequest](f, 0)) != 0 ||
		len(takeMessages[*message.LedgerSizeRequest](f, 4)) != 3 {
		t.Error("the witness does not repeat its request to exactly the replicas without a valid response")
	}
	respond(2, nonce, 3, 30, 3)

	f.startOnDisk(f.disk.Crash(0))
	f.deliverMessage(0, buildFence(7))
	response := takeOnlyMessage[*message.FenceResponse](f, 0)
	if position := response.FirstPosition; position == nil || *position != (segment.Position{Term: 3, Index: 40}) ||
		response.FirstCheckpoint.Size != 40 || len(takeMessages[*message.LedgerSizeRequest](f, 0)) != 0 {
		t.Errorf("the response is %+v, expected the first position 40 of term 3 and no further request", response)
	}
}

func TestListingsArePagedAndPiecesArriveInChunks(t *testing.T) {
	f := &fixture{TB: t, directory: filedir.NewOSDirectory(t.TempDir() + "/witness")}
	f.restartWitness()
	f.respondWithLedgerSize(0, 1)
	const smallCount = message.MaxListedHeaderCount + 10
	for start := uint64(1); start <= smallCount; start++ {
		f.HandleMessage(0, mainBranch.buildPieces(0, start, start+1, 1)[0])
	}
	large := mainBranch.buildPieces(0, smallCount+1, smallCount+2, segment.MaxPlaintextSize)[0]
	f.deliverMessage(0, large)
	f.restartWitness()
	listed := f.listHeaders(0, 0)
	if len(listed.headers) != smallCount+1 || !listed.coversHeader(&mainBranch.buildPiece(0, 1, 2).Header.Header) {
		t.Fatalf("the store lists %d headers, expected %d and full coverage", len(listed.headers), smallCount+1)
	}
	location, expected := listed.headers[smallCount].Location, wire.Encode(&large.Piece)
	var actual []byte
	for range slices.Chunk(expected, message.PieceChunkSize) {
		f.deliverMessage(0, &message.PieceRequest{Location: location, Offset: uint32(len(actual))})
		actual = append(actual, takeOnlyMessage[*message.PieceChunk](f, 0).Data...)
	}
	if !bytes.Equal(actual, expected) {
		t.Errorf("the chunks have %d bytes that differ from the piece's %d", len(actual), len(expected))
	}
	for _, invalid := range []uint64{0, location + 1, 1 << 32, 1<<64 - 1} {
		f.deliverMessage(0, &message.PieceRequest{Location: invalid})
		if chunk := takeOnlyMessage[*message.PieceChunk](f, 0); chunk.TotalSize != 0 {
			t.Errorf("location %#x has a piece of %d bytes", invalid, chunk.TotalSize)
		}
	}
}

// The first response has a certified checkpoint of a branch that a last resort has abandoned.
func TestAnAnchoredStoreReportsItsFirstPositionAsItsHead(t *testing.T) {
	f := newFixture(t, witness.DefaultLimits)
	f.deliverMessage(0, &message.HeadRequest{Nonce: 7})
	if report := takeOnlyMessage[*message.HeadReport](f, 0); report.IsAnchored {
		t.Fatalf("the report of an empty store is %+v, expected no anchor", report)
	}
	nonce := takeOnlyMessage[*message.LedgerSizeRequest](f, 0).Nonce
	for replica, checkpoint := range []record.Checkpoint{newBranch(10).certifyCheckpoint(900),
		mainBranch.certifyCheckpoint(30), mainBranch.certifyCheckpoint(30)} {
		f.deliverMessage(replica, &message.LedgerSizeResponse{Nonce: nonce, Term: 3, Checkpoint: checkpoint})
	}
	if report := takeOnlyMessage[*message.HeadReport](f, 0); !report.IsAnchored || report.Nonce != 7 ||
		report.Term != 3 || report.Head != mainBranch.getBoundary(30) {
		t.Fatalf("the second report is %+v, expected an anchor with 30 entries of term 3", report)
	}
}
