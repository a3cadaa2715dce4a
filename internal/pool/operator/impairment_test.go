package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// announceImpairments makes every replica but unimpaired send a notice each second.
func (f *fixture) announceImpairments(unimpaired int) {
	for replica := range protocol.RefereeCount {
		if replica != unimpaired {
			f.sendFromReplica(replica, new(message.ImpairmentNotice))
		}
	}
	f.loop.Schedule(time.Second, func() { f.announceImpairments(unimpaired) })
}

func TestOnlyUnimpairedReplicaCannotOmitOutcomes(t *testing.T) {
	for compromised := range protocol.RefereeCount {
		f := newFixture(t)
		p := f.startProcess(kvtest.NewMemory())
		f.omitsOutcomes[compromised] = true
		f.announceImpairments(compromised)
		f.loop.Advance(time.Second)
		if p.stream.replica != compromised {
			t.Fatalf("the stream uses replica %d, expected %d, which is not impaired", p.stream.replica, compromised)
		}
		keys := f.issueKeys(2*testBatchSize + 1)
		f.loop.Advance(auditInterval)
		p.requireShares(keys...)
	}
}

func TestLookupQueriesImpairedReplicas(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.omitsOutcomes[0] = true
	f.announceImpairments(0)
	f.loop.Advance(time.Second)
	l := &lookup{publicKey: f.issueKeys(1)[0].record.PublicKey, requiredCount: 2, done: func() {}}
	p.startLookup(l)
	if f.loop.Advance(fetchTimeout); l.outcome == nil {
		t.Fatalf("the lookup has no outcome after the responses of replicas %v", l.responders)
	}
}
