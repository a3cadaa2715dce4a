package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestExportWaitsForARedialInsteadOfReportingASupersededShare(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	for _, replica := range f.cluster.Genesis.Referees {
		p.HandleDisconnect(replica.Key)
		f.loop.Schedule(200*time.Millisecond, func() { p.HandleConnect(replica.Key) })
	}
	reshared := f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
	share := protocoltest.Require(p.exportShare(reshared))
	f.requireValidShare(reshared, share)
	if share.IsUnconfirmed {
		t.Fatal("the share is unconfirmed although every replica answers")
	}
	f.isSilent = [protocol.RefereeCount]bool{false, true, true, true, true}
	if !protocoltest.Require(p.exportShare(reshared)).IsUnconfirmed {
		t.Fatal("the share is confirmed although only one replica answers")
	}
}
