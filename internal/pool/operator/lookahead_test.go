package operator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

const slowBatchDelay = 200 * time.Millisecond

// delayBatches makes a backlog of 40 outcomes last for 4 s.
func (f *fixture) delayBatches() {
	f.transmit = func(replica int, m message.Message) {
		var delay time.Duration
		if _, isBatch := m.(*message.CertifiedOutcomeBatch); isBatch {
			delay = slowBatchDelay
		}
		f.loop.Schedule(delay, func() { f.sendToOperator(f.cluster.Genesis.Referees[replica].Key, m) })
	}
}

func (f *fixture) queryStorage(index uint64, key issuedKey) {
	f.sendFromReplica(f.leader, &message.ShareStorageQuery{Keys: []message.IssuedKey{{Index: index,
		PublicKey: key.record.PublicKey}}})
}

func (f *fixture) hasReceipt(index uint64) bool {
	return slices.ContainsFunc(listReceived[*message.ShareStorageReceipt](f), func(r *message.ShareStorageReceipt) bool {
		return slices.Contains(r.Indices, index)
	})
}

func TestNewKeyIsStoredAheadOfABacklog(t *testing.T) {
	for _, hasEmptyDisk := range []bool{false, true} {
		f := newFixture(t)
		keys := f.issueKeys(40)
		p := f.startProcess(kvtest.NewMemory())
		f.loop.Advance(time.Second)
		f.delayBatches()
		if hasEmptyDisk {
			p.crashProcess(0)
			p = f.startProcess(kvtest.NewMemory())
		} else {
			p.ReplayOutcomes()
		}
		f.loop.Advance(time.Second)
		keys = append(keys, f.issueKeys(2)...)
		moved := f.commitUnanimous(f.cluster.NewReshare(keys[41].session, keys[41].record, 1))
		f.queryStorage(41, keys[40])
		f.loop.Advance(3 * slowBatchDelay)
		if progress := p.shares.GetProgress(); !f.hasReceipt(41) || progress.Cursor >= 40 || progress.PinnedSize <= 41 {
			t.Fatalf("the receipt is %v at %+v, expected one before the end of the backlog, with a pin that contains the key",
				f.hasReceipt(41), progress)
		}
		p = f.startProcess(p.crashProcess(0))
		if p.readShare(keys[40].record.PublicKey) == nil {
			t.Fatal("a power loss has discarded the share of a receipt")
		}
		f.loop.Advance(10 * time.Second)
		p.requireShares(keys[:41]...)
		if protocoltest.Require(p.shares.GetEntry(moved.record.PublicKey)) != nil || !p.GetStatus().CaughtUp {
			t.Fatal("the stream has not applied the reshare that follows the new key")
		}
	}
}

func TestQueriesNeitherStallABacklogNorRepeatTheOutcomesOfACurrentStream(t *testing.T) {
	f := newFixture(t)
	keys, unknown := f.issueKeys(40), newFixture(t).issueKeys(1)[0]
	f.delayBatches()
	p := f.startProcess(kvtest.NewMemory())
	sendQueries := func() (lookaheadCount int) {
		f.received = nil
		for range 100 {
			f.queryStorage(math.MaxUint64, unknown)
			f.loop.Advance(slowBatchDelay / 2)
		}
		p.requireShares(keys...)
		for _, request := range listReceived[*message.CertifiedOutcomeRequest](f) {
			if request.Audit != nil && request.Audit.Limit == math.MaxInt64 {
				lookaheadCount++
			}
		}
		return lookaheadCount
	}
	if count := sendQueries(); count == 0 || len(p.GetStatus().Warnings) > 0 {
		t.Fatalf("%d lookaheads ended with the warnings %v, expected some and none", count, p.GetStatus().Warnings)
	}
	keys = append(keys, f.issueKeys(20)...)
	if count := sendQueries(); count > 0 {
		t.Fatalf("a stream that had caught up sent %d lookaheads, expected 0", count)
	}
}

// The compromised replica queries an unknown key just beyond the cursor every 10 ms.
func TestCompromisedReplicaMisdirectsNoLookahead(t *testing.T) {
	for name, applyFault := range map[string]func(f *fixture, compromised int){
		"false queries":    func(*fixture, int) {},
		"omitted outcomes": func(f *fixture, compromised int) { f.omitsOutcomes[compromised] = true },
		"no answers":       func(f *fixture, compromised int) { f.isSilent[compromised] = true },
	} {
		t.Run(name, func(t *testing.T) {
			const backlogCount = 120
			f := newFixture(t)
			keys, unknownKey := f.issueKeys(backlogCount), make([]byte, 32)
			f.delayBatches()
			p := f.startProcess(kvtest.NewMemory())
			f.loop.Advance(time.Second)
			compromised := (p.stream.replica + 1) % protocol.RefereeCount
			if compromised == f.leader {
				compromised++
			}
			applyFault(f, compromised)
			keys = append(keys, f.issueKeys(1)...)
			for step := 0; !f.hasReceipt(backlogCount + 1); step++ {
				f.sendToOperator(f.cluster.Genesis.Referees[compromised].Key, &message.ShareStorageQuery{
					Keys: []message.IssuedKey{{Index: p.shares.GetProgress().Cursor + 6, PublicKey: unknownKey}}})
				if step%50 == 25 {
					f.queryStorage(backlogCount+1, keys[backlogCount])
				}
				if f.loop.Advance(10 * time.Millisecond); p.shares.GetProgress().Cursor > backlogCount/4 || step == 1000 {
					t.Fatalf("the new key has no receipt after %v, at the cursor %d", f.loop.Now(), p.shares.GetProgress().Cursor)
				}
			}
			f.loop.Advance(time.Minute)
			p.requireShares(keys...)
		})
	}
}

func TestLateBatchIsRequestedFromOnlyOneMoreReplica(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(1)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.delayBatches()
	keys = append(keys, f.issueKeys(1)...)
	earlierCount := len(listReceived[*message.CertifiedOutcomeRequest](f))
	for replica := range protocol.RefereeCount {
		f.sendFromReplica(replica, &message.ShareStorageQuery{Keys: []message.IssuedKey{{Index: 2,
			PublicKey: keys[1].record.PublicKey}}})
	}
	f.loop.Advance(slowBatchDelay / 2)
	if count := len(listReceived[*message.CertifiedOutcomeRequest](f)) - earlierCount; count != 1 {
		t.Errorf("five replicas' queries have caused %d requests, expected 1", count)
	}
	f.loop.Advance(time.Second)
	p.requireShares(keys...)
}
