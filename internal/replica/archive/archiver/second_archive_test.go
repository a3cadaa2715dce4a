package archiver_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestArchiveThatWaitsForASecondOneIsRecordedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, recordCount := newReplicas(), 0
		r.retireEpoch()
		r.CommitBody(r.SignAction(&record.SetProtocolVersion{Version: protocol.Version5}))
		for _, name := range []string{"second", "third"} {
			r.CommitBody(r.SignAction(&record.AddArchivist{Party: ledgertest.NewParty(name)}))
		}
		r.onRecord = func(*record.Backup) { recordCount++ }
		extender := r.newArchiver()
		protocoltest.Require(0, extender.CatchUp(t.Context()))
		size := protocoltest.Require(extender.RecordArchive(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_ = extender.FollowLedger(ctx) // Ends with ctx.
		if recordCount != 1 || r.getRecordedSize() != 0 {
			t.Fatalf("%d records made %d entries count, expected 1 and 0", recordCount, r.getRecordedSize())
		}
		r.CommitBody(protocoltest.Require(archive.SignRecord(r.GetView(), protocoltest.NewKey("second"))))
		if r.getRecordedSize() != size {
			t.Errorf("%d entries count after the second record, expected %d", r.getRecordedSize(), size)
		}
	})
}
