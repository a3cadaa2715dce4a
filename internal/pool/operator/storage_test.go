package operator

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/headerlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestTwoOperatorsCannotShareAWitnessDirectory(t *testing.T) {
	witnessDirectory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	first := &config.Operator{DataDirectory: t.TempDir(), WitnessDirectory: witnessDirectory}
	second := &config.Operator{DataDirectory: t.TempDir(), WitnessDirectory: witnessDirectory}
	storage := protocoltest.Require(openStorage(first, logger))
	if _, err := openStorage(second, logger); err == nil || !strings.Contains(err.Error(), "witness_directory") {
		t.Errorf("the error of the second operator is %v, expected one that names witness_directory", err)
	}
	closeErr := storage.closeStorage()
	if err := errors.Join(closeErr, protocoltest.Require(openStorage(second, logger)).closeStorage()); err != nil {
		t.Error(err)
	}
}

func TestHeadersStayInTheLogUntilTheirLateHeaderIsDurable(t *testing.T) {
	f, headerDisk := newFixture(t), kvtest.NewMemory()
	p := f.startProcess(kvtest.NewMemory(), func(o *Options) { o.HeaderDirectory = filedirtest.NewDirectory(headerDisk) })
	context, late := protocol.Digest{1}, &message.LateHeader{Header: protocol.Header{Dealer: 1}}
	p.headers.PutSessionHeaders(context, []protocol.Header{late.Header})
	f.loop.Advance(lazySyncDelay)
	p.headers.PutLateHeader(late)
	p.headers.DeleteSessionHeaders(context)
	p.headers.PutSessionHeaders(protocol.Digest{2}, []protocol.Header{late.Header})
	for deadline := p.Now() + lazySyncDelay; f.loop.Step(deadline); {
		log, _, err := headerlog.Open(filedirtest.NewDirectory(headerDisk.Clone()), new(eventloop.Virtual), nil)
		f.requireSuccess(err)
		if _, err := p.database.CloneDurable().Get(buildLateHeaderKey(late.GetHeaderID())); err != nil &&
			(!log.HasEntry(context) || !p.headers.log.HasEntry(context)) {
			t.Fatalf("a power loss at %v loses both copies of the header", p.Now())
		}
	}
	if p.headers.log.HasEntry(context) {
		t.Error("the log keeps the deleted headers")
	}
}

func TestHeaderRowOfAnEarlierReleaseIsRestoredAndExpires(t *testing.T) {
	f, database := newFixture(t), kvtest.NewMemory()
	entry := &headerlog.Entry{Context: protocol.Digest{1}, Headers: []protocol.Header{{Dealer: 1}}}
	batch, key := database.NewBatch(), buildSessionHeadersKey(entry.Context)
	batch.Set(key, wire.Encode(entry))
	f.requireSuccess(batch.Commit(kv.Sync))
	f.startProcess(database)
	f.loop.Advance(10 * time.Minute) // A ledger that does not grow says nothing about the session.
	growLedgerForTwoMinutes := func() {
		for range 2 {
			f.issueKeys(1)
			f.loop.Advance(time.Minute)
		}
	}
	growLedgerForTwoMinutes()
	protocoltest.Require(database.Get(key))
	growLedgerForTwoMinutes()
	if _, err := database.Get(key); !errors.Is(err, kv.ErrNotFound) {
		t.Errorf("reading the expired row returned %v, expected %v", err, kv.ErrNotFound)
	}
}
