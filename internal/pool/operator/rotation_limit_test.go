package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestScheduledRotationsLeaveRoomForOtherEpochs(t *testing.T) {
	const interval = time.Second
	f := newFixture(t)
	const firstEpoch = state.MaxLiveEpochCount - 40
	f.registration.Epoch = firstEpoch
	p := f.startProcess(kvtest.NewMemory(), func(options *Options) { options.RotationInterval = interval })
	f.loop.Advance(time.Minute)
	pausedEpoch := f.registration.Epoch
	if pausedEpoch <= firstEpoch+1 || pausedEpoch >= state.MaxLiveEpochCount {
		t.Fatalf("epoch %d is registered, expected a pause below the limit of %d", pausedEpoch, state.MaxLiveEpochCount)
	}
	protocoltest.Require(p.RotateEpoch())
	f.loop.Advance(10 * interval)
	if f.registration.Epoch != pausedEpoch+1 {
		t.Fatalf("epoch %d is registered after a request, expected %d", f.registration.Epoch, pausedEpoch+1)
	}
	f.registration.RetiredEpoch = 3
	f.loop.Advance(10 * interval)
	if f.registration.Epoch != pausedEpoch+3 {
		t.Fatalf("epoch %d is registered after three retirements, expected %d", f.registration.Epoch, pausedEpoch+3)
	}
}
