package witness_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var (
	testGenesis = protocoltest.NewCluster(4, 4, 3).Genesis
	segmentKeys = segment.DeriveKeys(protocol.Secret{1})
	// smallLimits make new files and deletions frequent.
	smallLimits = witness.Limits{MaxSize: 24 << 10, FileSize: 4 << 10}
	mainBranch  = newBranch(0)
)

// branch holds the Merkle tree of a ledger.
type branch []tlog.Hash

// newBranch returns a ledger that differs from mainBranch from forkIndex on, unless that is 0.
func newBranch(forkIndex int64) (b branch) {
	for index := range int64(2000) {
		entry := fmt.Append(nil, index, forkIndex > 0 && index >= forkIndex)
		b = append(b, protocoltest.Require(tlog.StoredHashes(index, entry, b))...)
	}
	return b
}

func (b branch) ReadHashes(indices []int64) (hashes []tlog.Hash, err error) {
	for _, index := range indices {
		hashes = append(hashes, b[index])
	}
	return hashes, nil
}

func (b branch) getBoundary(size uint64) segment.Boundary {
	return segment.Boundary{Size: size, Root: protocol.Digest(protocoltest.Require(tlog.TreeHash(int64(size), b)))}
}

func (b branch) proveConsistency(request *message.ConsistencyRequest) *message.ConsistencyProof {
	hashes := protocoltest.Require(tlog.ProveTree(int64(request.NewSize), int64(request.OldSize), b))
	return &message.ConsistencyProof{ConsistencyRequest: *request, Proof: record.NewProof(hashes)}
}

func (b branch) certifyCheckpoint(size uint64) record.Checkpoint {
	checkpoint := b.getBoundary(size).GetCheckpoint()
	checkpoint.Approvals = signDigest(testGenesis.Referees[:3], checkpoint.ComputeDigest(testGenesis.ClusterID))
	return *checkpoint
}

// buildPieces returns the pieces of a segment for all operators, of which the first is the witness under test.
func (b branch) buildPieces(term, start, end uint64, plaintextSize int) (pieces []*message.SegmentPiece) {
	var keys []signature.PublicKey
	for _, operator := range testGenesis.Operators {
		keys = append(keys, operator.SigningKey)
	}
	encoded := segmentKeys.Encode(segment.Header{ClusterID: testGenesis.ClusterID, Term: term,
		Start: b.getBoundary(start), End: b.getBoundary(end)}, segment.NewQuorum(len(keys), 1), keys,
		make([]byte, plaintextSize))
	header := segment.SignedHeader{Header: encoded.Header,
		Approvals: signDigest(testGenesis.Referees[:2], encoded.Header.ComputeDigest())}
	for index := range keys {
		pieces = append(pieces, &message.SegmentPiece{Header: header, Piece: *encoded.GetPiece(index)})
	}
	return pieces
}

func (b branch) buildPiece(term, start, end uint64) *message.SegmentPiece {
	return b.buildPieces(term, start, end, 600)[0]
}

func signDigest(signers []protocol.Party, digest protocol.Digest) (approvals []protocol.Approval) {
	for index, party := range signers {
		approvals = append(approvals, protocol.Approval{Signer: uint8(index),
			Signature: protocoltest.NewKey(party.Name).Sign(digest)})
	}
	return approvals
}

func buildFence(term uint64) *message.FenceRequest {
	fence := record.SignedAction{Action: &record.Fence{Term: term}}
	fence.Approvals = signDigest(testGenesis.Administrators, fence.ComputeDigest(testGenesis.ClusterID))
	return &message.FenceRequest{Fence: fence}
}

// fixture runs one witness, and records what it sends to each replica.
type fixture struct {
	testing.TB
	*witness.Witness
	loop       *eventloop.Virtual
	disk       *kvtest.Memory
	directory  filedir.Directory
	limits     witness.Limits
	sent       [protocol.RefereeCount][]message.Message
	startCount int
}

func newFixture(t *testing.T, limits witness.Limits) *fixture {
	f := &fixture{TB: t, limits: limits}
	f.startOnDisk(kvtest.NewMemory())
	return f
}

// Send implements message.Sender.
func (f *fixture) Send(to signature.PublicKey, m message.Message) {
	replica := protocol.FindParty(testGenesis.Referees, to)
	f.sent[replica] = append(f.sent[replica], protocoltest.Require(message.Decode(message.Append(nil, m))))
}

func (f *fixture) buildOptions() witness.Options {
	return witness.Options{Authority: testGenesis, SigningKey: testGenesis.Operators[0].SigningKey,
		Directory: f.directory, Limits: f.limits, Loop: f.loop, Sender: f, Logger: slog.New(slog.DiscardHandler),
		Random: protocoltest.NewRandom(fmt.Sprint(f.startCount)), DescribeLedger: func(*message.FenceResponse) {},
		Sign: protocoltest.NewKey(testGenesis.Operators[0].Name).Sign}
}

func (f *fixture) startOnDisk(disk *kvtest.Memory) {
	f.disk, f.directory = disk, filedirtest.NewDirectory(disk)
	f.restartWitness()
}

// restartWitness drops the work in progress, as a killed process does.
func (f *fixture) restartWitness() {
	f.loop = new(eventloop.Virtual)
	f.startCount++
	f.Witness = protocoltest.Require(witness.New(f.buildOptions()))
	f.loop.Advance(0)
}

func (f *fixture) deliverMessage(replica int, m message.Message) {
	f.HandleMessage(replica, m)
	f.loop.Advance(0)
}

// deliverAfterLeaseWait delivers the first piece of a term, and resends it when the witness accepts that term's pieces.
func (f *fixture) deliverAfterLeaseWait(piece *message.SegmentPiece) {
	f.deliverMessage(0, piece)
	f.loop.Advance(segment.LeaseWait)
	f.deliverMessage(0, piece)
}

// takeMessages removes and returns the messages of type M to replica.
func takeMessages[M message.Message](f *fixture, replica int) (taken []M) {
	f.sent[replica] = slices.DeleteFunc(f.sent[replica], func(m message.Message) bool {
		typed, hasType := m.(M)
		if hasType {
			taken = append(taken, typed)
		}
		return hasType
	})
	return taken
}

func takeOnlyMessage[M message.Message](f *fixture, replica int) M {
	f.Helper()
	taken := takeMessages[M](f, replica)
	if len(taken) != 1 {
		f.Fatalf("replica %d has received %d messages of type %T, expected 1", replica, len(taken), *new(M))
	}
	return taken[0]
}

// requireAcknowledgements checks the acknowledgements that replica 0 has received since the last call.
func (f *fixture) requireAcknowledgements(pieces ...*message.SegmentPiece) {
	f.Helper()
	if actual := takeMessages[*message.SegmentAcknowledgement](f, 0); !slices.EqualFunc(actual, pieces,
		func(a *message.SegmentAcknowledgement, p *message.SegmentPiece) bool {
			return a.HeaderDigest == p.Header.ComputeDigest()
		}) {
		f.Fatalf("the %d acknowledgements differ from the %d expected ones", len(actual), len(pieces))
	}
}

// respondWithLedgerSize answers the latest request, if there is one, as three replicas.
func (f *fixture) respondWithLedgerSize(term, size uint64) {
	if requests := takeMessages[*message.LedgerSizeRequest](f, 0); len(requests) > 0 {
		response := &message.LedgerSizeResponse{Nonce: requests[len(requests)-1].Nonce, Term: term,
			Checkpoint: mainBranch.certifyCheckpoint(size)}
		for replica := range 3 {
			f.deliverMessage(replica, response)
		}
	}
}

// listing is the result of all pages.
type listing struct {
	headers []message.ListedHeader
	pages   []*message.HeaderList
}

func (f *fixture) listHeaders(term, startIndex uint64) (result listing) {
	f.Helper()
	for request := (message.HeaderListRequest{Term: term, StartIndex: startIndex}); ; {
		f.deliverMessage(0, new(request))
		page := takeOnlyMessage[*message.HeaderList](f, 0)
		result.headers, result.pages = append(result.headers, page.Headers...), append(result.pages, page)
		if request.Cursor = page.NextCursor; page.IsComplete {
			return result
		}
	}
}

func (l listing) containsHeader(header *segment.Header) bool {
	return slices.ContainsFunc(l.headers, func(h message.ListedHeader) bool { return h.Header.Header == *header })
}

// coversHeader reports whether every page covers the last entry of a segment.
func (l listing) coversHeader(header *segment.Header) bool {
	position := segment.Position{Term: header.Term, Index: header.End.Size - 1}
	return !slices.ContainsFunc(l.pages, func(page *message.HeaderList) bool { return !page.Covers(position) })
}

func (l listing) deniesHeader(header *segment.Header) bool {
	return l.coversHeader(header) && !l.containsHeader(header)
}
