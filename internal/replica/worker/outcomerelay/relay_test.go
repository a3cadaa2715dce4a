package outcomerelay

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var operator = signature.PublicKey{1}

// fixture feeds a relay a ledger whose entries all abort a session of operator.
type fixture struct {
	*testing.T
	*Relay
	loop   eventloop.Virtual
	hashes []tlog.Hash
	size   uint64
	sent   []message.Message
}

var abortEntry = wire.Encode(&record.Record{Body: new(record.Abort)})

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t}
	f.Relay = New(&f.loop, f)
	return f
}

func (f *fixture) Send(_ signature.PublicKey, m message.Message) { f.sent = append(f.sent, m) }

func (f *fixture) ReadHashes(indices []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indices {
		hashes = append(hashes, f.hashes[index])
	}
	return hashes, nil
}

func (f *fixture) getCheckpoint(size uint64) *record.Checkpoint {
	return &record.Checkpoint{Size: size, Root: protocol.Digest(protocoltest.Require(tlog.TreeHash(int64(size), f)))}
}

func (f *fixture) buildFeed(entryCount int) *message.OutcomeFeed {
	feed, leaf := &message.OutcomeFeed{Start: f.size}, tlog.RecordHash(abortEntry)
	descriptor := &protocol.Descriptor{Members: []protocol.Member{{SigningKey: operator}}}
	for range entryCount {
		f.hashes = append(f.hashes, protocoltest.Require(tlog.StoredHashes(int64(f.size), abortEntry, f))...)
		feed.Leaves = append(feed.Leaves, leaf[:]...)
		feed.Claims = append(feed.Claims,
			wire.Encode(&record.OutcomeClaim{Index: f.size, Entry: abortEntry, Descriptor: descriptor}))
		f.size++
	}
	feed.Checkpoint = f.getCheckpoint(f.size)
	return feed
}

func (f *fixture) appendEntries(entryCount int) {
	f.Helper()
	if err := f.HandleFeed(f.buildFeed(entryCount)); err != nil {
		f.Fatal(err)
	}
}

// requestBatch returns the verified answer to a request after the ledger index after, or nil for a referral.
func (f *fixture) requestBatch(after uint64) *message.CertifiedOutcomeBatch {
	f.Helper()
	f.sent = nil
	request := message.OutcomeRequest{After: after, PinnedSize: after + 1}
	f.HandleRequest(operator, &message.CertifiedOutcomeRequest{OutcomeRequest: request})
	if f.loop.Advance(message.OutcomePollTimeout); len(f.sent) != 1 {
		f.Fatalf("the request after %d has %d answers, expected 1", after, len(f.sent))
	}
	batch, isBatch := f.sent[0].(*message.CertifiedOutcomeBatch)
	if !isBatch {
		return nil
	}
	var indices []uint64
	var entries [][]byte
	for _, claim := range protocoltest.Require(batch.DecodeClaims()) {
		indices, entries = append(indices, claim.Index), append(entries, claim.Entry)
	}
	if uint64(len(indices)) != batch.Through-after ||
		batch.Checkpoint.VerifyBatchInclusion(indices, entries, batch.BatchProof) != nil ||
		batch.Checkpoint.VerifyConsistency(f.getCheckpoint(request.PinnedSize), batch.ConsistencyProof) != nil {
		f.Fatalf("the batch after %d through %d has the indices %v, or an invalid proof", after, batch.Through, indices)
	}
	return batch
}

func TestRelayServesExactlyItsWindow(t *testing.T) {
	const evictedCount = 1000
	f := newFixture(t)
	f.appendEntries(evictedCount)
	for range maxWindowLength / message.MaxFeedLength {
		f.appendEntries(message.MaxFeedLength)
	}
	if f.requestBatch(evictedCount-2) != nil {
		t.Error("the relay has served a range with an evicted outcome")
	}
	if batch := f.requestBatch(evictedCount - 1); batch == nil || len(batch.Claims) != message.MaxOutcomeBatchCount {
		t.Error("the first batch of the window is missing or not full")
	}
	if batch := f.requestBatch(f.size - 2); batch == nil || batch.HasMore() {
		t.Error("the last batch of the window is missing or incomplete")
	}
	if f.requestBatch(f.size-1) != nil || f.requestBatch(1<<63) != nil {
		t.Error("the relay has sent a batch without outcomes")
	}
}

func TestMalformedFeedEmptiesTheRelay(t *testing.T) {
	for name, corrupt := range map[string]func(*message.OutcomeFeed){
		"no frontier":     func(feed *message.OutcomeFeed) { feed.Start++ },
		"too few leaves":  func(feed *message.OutcomeFeed) { feed.Leaves = feed.Leaves[1:] },
		"repeated claim":  func(feed *message.OutcomeFeed) { feed.Claims[1] = feed.Claims[0] },
		"truncated claim": func(feed *message.OutcomeFeed) { feed.Claims[0] = feed.Claims[0][:9] },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.appendEntries(4)
			feed := f.buildFeed(2)
			if corrupt(feed); f.HandleFeed(feed) == nil || f.requestBatch(1) != nil {
				t.Error("the relay has accepted the feed, or still serves outcomes")
			}
		})
	}
}
