package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func tickFor(d *Detector, duration time.Duration) {
	for range duration / TickInterval {
		d.Tick(d.lastTick + TickInterval)
	}
}

func requireState(t *testing.T, d *Detector, expected State) {
	t.Helper()
	if actual := d.GetState(7); actual != expected {
		t.Fatalf("state at %v is %d, expected %d", d.lastTick, actual, expected)
	}
}

func TestOperatorWithoutHeartbeatIsUnknownUntilGraceEnds(t *testing.T) {
	d := NewDetector(time.Hour)
	tickFor(d, ElectionGrace-TickInterval)
	requireState(t, d, Unknown)
	tickFor(d, TickInterval)
	requireState(t, d, Offline)
}

func TestClosedLinkIsOfflineUntilNextHeartbeat(t *testing.T) {
	d := NewDetector(0)
	d.RecordHeartbeat(7)
	d.RecordDisconnect(7)
	requireState(t, d, Offline)
	d.RecordHeartbeat(7)
	requireState(t, d, Online)
}

func TestSilenceIsOfflineAfterTimeout(t *testing.T) {
	d := NewDetector(0)
	d.RecordHeartbeat(7)
	tickFor(d, MinSilenceTimeout)
	requireState(t, d, Online)
	tickFor(d, TickInterval)
	requireState(t, d, Offline)
}

func TestPausedLeaderMarksNobodyOffline(t *testing.T) {
	d := NewDetector(0)
	d.RecordHeartbeat(7)
	d.Tick(time.Minute)
	requireState(t, d, Online)
}

func TestStarvedPoolDoesNotFlap(t *testing.T) {
	const operatorCount = 300
	random := rand.New(rand.NewPCG(1, 2))
	d := NewDetector(0)
	var nextHeartbeats [operatorCount]time.Duration
	offlineCount := 0
	for now := time.Duration(0); now < time.Minute; now += TickInterval {
		d.Tick(now)
		for id := range protocol.OperatorID(operatorCount) {
			if now >= nextHeartbeats[id] {
				d.RecordHeartbeat(id)
				// Two fifths of the gaps exceed MinSilenceTimeout.
				nextHeartbeats[id] = now + message.HeartbeatInterval + time.Duration(random.Int64N(int64(1200*time.Millisecond)))
			}
			if d.GetState(id) == Offline {
				offlineCount++
			}
		}
	}
	if offlineCount > 0 {
		t.Fatalf("operators were offline in %d samples, expected 0", offlineCount)
	}
	tickFor(d, MaxSilenceTimeout+TickInterval)
	requireState(t, d, Offline)
}

func TestLargePoolHasALongerTimeout(t *testing.T) {
	d := NewDetector(0)
	d.SetPoolSize(3000)
	d.RecordHeartbeat(7)
	tickFor(d, MinSilenceTimeout+message.MaxHeartbeatInterval-message.HeartbeatInterval)
	requireState(t, d, Online)
	tickFor(d, TickInterval)
	requireState(t, d, Offline)
}

func TestExpeditedHeartbeatIsDueAfterTheOperatorsRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, time.Second} {
		d := NewDetector(0)
		d.SetPoolSize(3000)
		d.RecordHeartbeat(7)
		d.RecordRoundTrip(7, roundTrip)
		isEarlyCallEffective := d.ExpediteHeartbeat(7)
		tickFor(d, minExpediteSilence)
		if isEarlyCallEffective || !d.ExpediteHeartbeat(7) || d.ExpediteHeartbeat(7) {
			t.Fatalf("expected only the first call after %v of silence to expedite the heartbeat", minExpediteSilence)
		}
		tickFor(d, roundTrip+MinSilenceTimeout-message.HeartbeatInterval)
		requireState(t, d, Online)
		tickFor(d, TickInterval)
		requireState(t, d, Offline)
	}
}

func TestNoPunctualOperatorIsOverdue(t *testing.T) {
	const operatorCount = 50
	random, d, lateCount := rand.New(rand.NewPCG(1, 2)), NewDetector(0), 0
	for range 1000 {
		tickFor(d, TickInterval)
		lateCount += len(d.TakeLateOperators())
		for id := range protocol.OperatorID(operatorCount) {
			if d.IsPunctual(id) && (d.IsOverdue(id) || d.GetState(id) != Online) {
				t.Fatalf("operator %d is punctual at %v, but overdue or not online", id, d.lastTick)
			}
			if random.IntN(5) == 0 {
				d.RecordHeartbeat(id)
			}
		}
	}
	if lateCount == 0 || lateCount > 1000*operatorCount/20 {
		t.Errorf("TakeLateOperators returned %d operators, expected one per long gap", lateCount)
	}
}
