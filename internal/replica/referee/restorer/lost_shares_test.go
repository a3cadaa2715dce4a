package restorer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestReplayKeepsTheSharesOfALostRedraw(t *testing.T) {
	f, publicKey, lostGeneration := loseRedraw(t)
	for _, isRestarted := range []bool{false, true} {
		for id, n := range f.Operators {
			n.ReplayOutcomes()
			if isRestarted {
				f.RestartOperator(protocol.OperatorID(id))
			}
		}
		f.Loop.Advance(time.Minute)
		f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
	}

	// A reshare after the replay shows the ledger's holders that their generation is usable.
	holders := f.GetKey(f.Leader, "vault").Session.Members
	f.redrawKey("vault")
	f.Loop.Advance(time.Minute)
	for _, holder := range holders {
		f.RequireEqual("the count of a holder's unconfirmed shares", f.countUnconfirmedShares(holder.Operator, publicKey), 0)
	}
}

func TestRetiredOperatorKeepsTheShareOfALostReshareUntilTheNextReshare(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	publicKey := f.createKey("vault")
	retired := f.retireLostMember(f.TakeBackup())
	f.requireRetiredShare(retired, publicKey, 1)
	f.RestartOperator(retired)
	f.requireRetiredShare(retired, publicKey, 1)

	f.redrawKey("vault")
	f.requireRetiredShare(retired, publicKey)
	if f.Operators[retired].GetStatus().KeyFileNeeded {
		t.Fatal("KeyFileNeeded is true after the reshare")
	}
}

// The ledger repeats a lost reshare before any operator has replayed it.
func TestReshareDuringTheReplayOfARestoredLedgerDropsTheLostShares(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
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
			t.Errorf("operator %d has unrecorded shares, expected none", id)
		}
	}
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 1, 4)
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
	if len(isAnswered) == 0 {
		t.Fatal("no operator has received the outcome of the lost branch")
	}
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
}

func TestKnownIssueFormerMemberKeepsALostShareAfterAReshare(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 10})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	for range 4 {
		f.redrawKey("vault")
	}
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	f.redrawKey("vault")
	f.Loop.Advance(10 * time.Minute)
	countShares := func() (shareCount int) {
		for id := range f.Operators {
			shareCount += f.countUnconfirmedShares(protocol.OperatorID(id), publicKey)
		}
		return shareCount
	}
	knownissue.Bug{Name: "former-members-keep-shares-after-reshare"}.ExpectFailure(t, func() error {
		if shareCount := countShares(); shareCount > 0 {
			return fmt.Errorf("operators export %d unrecorded shares after the reshare", shareCount)
		}
		return nil
	})
	for id := range f.Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the count of unrecorded shares after a restart", countShares(), 0)
}
