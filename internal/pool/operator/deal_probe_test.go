package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// A leader can keep a follower's ledger at an epoch that the operator has since erased.
func TestOperatorAnswersADealProbeUnlessItLacksTheEpochAndAllLaterOnes(t *testing.T) {
	exchangeKey := newFixture(t).registration.ExchangeKey
	for probe, isAnswered := range map[message.DealProbe]bool{
		{Epoch: 1, ExchangeKey: exchangeKey}: true,
		{Epoch: 0}:                           true,
		{Epoch: 1}:                           false,
		{Epoch: 2, ExchangeKey: exchangeKey}: false,
	} {
		f := newFixture(t)
		f.startProcess(kvtest.NewMemory())
		f.sendFromReplica(1, &probe)
		f.loop.Advance(time.Second)
		if count := len(listReceived[*message.DealProbeResponse](f)); (count == 1) != isAnswered {
			t.Errorf("probe %+v has %d responses", probe, count)
		}
	}
}
