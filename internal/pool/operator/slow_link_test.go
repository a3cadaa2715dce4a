package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// slowLink shares its bandwidth equally among the replicas that are sending a batch with outcomes.
type slowLink struct {
	// queues holds each replica's batches. The first one has received transmitted[replica] of its batchDuration.
	queues      [protocol.RefereeCount][]message.Message
	transmitted [protocol.RefereeCount]time.Duration
	batchCount  int
}

// startBehindSlowLink starts an operator whose link needs batchDuration for each batch with outcomes.
func (f *fixture) startBehindSlowLink(batchDuration time.Duration) (*process, *slowLink) {
	const stepInterval = 50 * time.Millisecond
	link, referees := new(slowLink), f.cluster.Genesis.Referees
	f.transmit = func(replica int, m message.Message) {
		if batch, isBatch := m.(*message.CertifiedOutcomeBatch); isBatch && len(batch.Claims) > 0 {
			link.queues[replica] = append(link.queues[replica], m)
			link.batchCount++
		} else {
			f.sendToOperator(referees[replica].Key, m)
		}
	}
	var advanceLink func()
	advanceLink = func() {
		var senders []int
		for replica, queue := range link.queues {
			if len(queue) > 0 {
				senders = append(senders, replica)
			}
		}
		for _, replica := range senders {
			link.transmitted[replica] += stepInterval / time.Duration(len(senders))
			if link.transmitted[replica] >= batchDuration {
				f.sendToOperator(referees[replica].Key, link.queues[replica][0])
				link.queues[replica], link.transmitted[replica] = link.queues[replica][1:], 0
			}
		}
		f.loop.Schedule(stepInterval, advanceLink)
	}
	advanceLink()
	return f.startProcess(kvtest.NewMemory(), func(options *Options) {
		options.IsReceiving = func(peer signature.PublicKey) bool {
			return len(link.queues[protocol.FindParty(referees, peer)]) > 0
		}
	}), link
}

func TestBacklogArrivesOverASlowLink(t *testing.T) {
	const batchCount = 8
	// A full batch takes 4 s at 1.5 Mbit/s, and a minute at 0.1 Mbit/s.
	for _, batchDuration := range []time.Duration{4 * time.Second, 15 * time.Second, time.Minute} {
		t.Run(batchDuration.String(), func(t *testing.T) {
			f := newFixture(t)
			keys := f.issueKeys(batchCount * testBatchSize)
			p, link := f.startBehindSlowLink(batchDuration)
			f.loop.Advance(2 * batchCount * batchDuration)
			p.requireShares(keys...)
			if link.batchCount < batchCount || link.batchCount > 2*batchCount {
				t.Errorf("the link carried %d batches, expected %d to %d", link.batchCount, batchCount, 2*batchCount)
			}
			keys = append(keys, f.issueKeys(1)...)
			f.loop.Advance(8 * batchDuration)
			p.requireShares(keys...)
		})
	}
}

func TestAuditFindsOmittedOutcomesOverASlowLink(t *testing.T) {
	f := newFixture(t)
	p, _ := f.startBehindSlowLink(25 * time.Second)
	f.omitsOutcomes[p.stream.choosePreferredReplica()] = true
	f.loop.Advance(auditInterval / 2)
	keys := f.issueKeys(testBatchSize)
	f.loop.Advance(time.Second)
	if cursor := p.shares.GetProgress().Cursor; cursor != uint64(len(keys)) {
		t.Fatalf("the cursor is %d, expected %d after the omission", cursor, len(keys))
	}
	f.loop.Advance(10 * time.Minute)
	p.requireShares(keys...)
}

func TestReplicaThatNeverCompletesItsBatchIsReplaced(t *testing.T) {
	f, slowReplica := newFixture(t), 0
	keys := f.issueKeys(1)
	p := f.startProcess(kvtest.NewMemory(), func(options *Options) {
		options.IsReceiving = func(peer signature.PublicKey) bool {
			return peer == f.cluster.Genesis.Referees[slowReplica].Key
		}
	})
	f.loop.Advance(time.Second)
	for range 3 { // The limit does not grow from one episode to the next.
		slowReplica = p.stream.replica
		f.isSilent[slowReplica] = true
		f.loop.Advance(message.OutcomePollTimeout)
		keys = append(keys, f.issueKeys(1)...)
		f.loop.Advance(pollTimeout)
		p.requireShares(keys[:len(keys)-1]...)
		f.loop.Advance((transferTimeoutFactor - 1) * pollTimeout)
		p.requireShares(keys...)
		f.isSilent[slowReplica] = false
		f.loop.Advance(2 * preferredRetryDelay)
	}
}

func TestAbandonedBatchIsStoredWhenItArrives(t *testing.T) {
	const batchDuration = 30 * time.Second
	f := newFixture(t)
	keys := f.issueKeys(4 * testBatchSize)
	p, link := f.startBehindSlowLink(batchDuration)
	f.loop.Advance(2 * batchDuration)
	if link.batchCount < 2 {
		t.Fatal("the operator has abandoned no request")
	}
	p.requireShares(keys[:testBatchSize]...)
	f.loop.Advance(6 * batchDuration)
	p.requireShares(keys...)
}
