package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestReshareDuringTheReplayOfARestoredLedgerDropsTheLostShares(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	f.RequireSuccess(f.checkReshareDuringReplay())
}

// checkReshareDuringReplay repeats a lost reshare before any operator has replayed the restored ledger.
func (f fixture) checkReshareDuringReplay() error {
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.redrawKey("vault")
	f.redrawKey("vault")
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	f.AcceptLoss()
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 10*time.Second))
	for id := range f.Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	for id, n := range f.Operators {
		if n.GetStatus().HasUnrecordedShares {
			return fmt.Errorf("operator %d has unrecorded shares, expected none", id)
		}
	}
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 1, 4)
	return nil
}

func TestOutcomeOfTheLostBranchFromOneReplicaDropsNoLostShare(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	const lostGeneration = 4
	for range lostGeneration {
		f.redrawKey("vault")
	}
	f.Loop.Advance(time.Minute)
	f.Sent = nil
	f.ExportShares(publicKey)
	lost := refereetest.ListSent[*message.CertifiedOutcomeResponse](f.Cluster)[0].CertifiedOutcomes
	f.RestoreBackup(backup)
	isAnswered := make(map[[8]byte]bool)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.CertifiedOutcomeResponse); isResponse {
			if !isAnswered[response.QueryID] {
				response.CertifiedOutcomes = lost
			}
			isAnswered[response.QueryID] = true
		}
	}
	f.AcceptLoss()
	f.Intercept = nil
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
}
