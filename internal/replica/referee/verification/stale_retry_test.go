package verification_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/verification"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// A retry of the replaced draft would end the round of the current one, for which the dispute waits.
func TestOnlyTheLatestDraftIsRetriedWhileTheRunnerLacksTheSession(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	laggingView := f.GetView()
	session := f.OpenSession("vault", group.Ed25519)
	var timers []*machine.StartTimer
	router := machine.NewRouter(func(effect machine.Effect) {
		if timer, isTimer := effect.(*machine.StartTimer); isTimer {
			timers = append(timers, timer)
		}
	}, func() *ledger.View { return laggingView })
	router.StartMachines(&machine.Config{Genesis: f.Genesis}, stoppedClockHost{}, func(scope *machine.Scope) {
		verification.StartCollector(verification.NewContext(scope, nil, nil))
	})
	timers = nil
	for _, qualified := range []protocol.IndexSet{0b1111, 0b0111} {
		router.DeliverEvent(machine.VerificationRequested{KeyDrafted: machine.KeyDrafted{Session: session.Session,
			Draft: &protocol.KeyDraft{Qualified: qualified, Dispute: new(protocol.DisputeRecord)}}})
	}
	if len(timers) != 2 {
		t.Fatalf("two drafts started %d timers, expected 2", len(timers))
	}
	for index, retry := range timers {
		timers = nil
		if retry.Done != nil {
			router.RunStep(retry.Done)
		}
		if len(timers) != index {
			t.Errorf("draft %d was retried %d times, expected %d", index, len(timers), index)
		}
	}
}

type stoppedClockHost struct{ machine.Host }

func (stoppedClockHost) Now() time.Duration { return 0 }
