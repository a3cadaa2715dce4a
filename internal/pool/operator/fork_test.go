package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestOneReplicaCannotReviveAnAbandonedBranch(t *testing.T) {
	for _, abandonedKeyCount := range []int{1, 3} {
		f := newFixture(t)
		f.issueKeys(abandonedKeyCount)
		abandoned := f.outcomes
		f.outcomes = nil
		f.issueKeys(2)
		chosen := f.outcomes
		p := f.startProcess(kvtest.NewMemory())
		f.loop.Advance(time.Second)
		p.forks.choiceExpiry = 1
		audit, first := &p.stream.audit, p.stream.replica+1
		for _, source := range []int{first, first, first + 1} {
			audit.replica, f.outcomes = source-1, abandoned
			audit.forgetAfter(0)
			audit.sendRequest()
			audit.handleBatch(audit.replica, f.newBatch(*audit.request, 0, nil))
			f.outcomes = chosen
			f.loop.Advance(3 * auditInterval)
			if err := p.checkBranch(); (err == nil) != (source == first) {
				t.Fatalf("with %d replicas on another branch, checkBranch returns %v", source-first+1, err)
			}
		}
	}
}

func TestStoredForkIsReportedUntilItIsResolved(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	p.forks.isUnresolved = true
	p.storeForks()
	f.loop.Advance(time.Second)
	p = f.startProcess(p.crashProcess(0))
	for _, isResolved := range []bool{false, true} {
		f.loop.Advance(message.ForkNoticeInterval)
		previousCount := len(listReceived[*message.ForkNotice](f))
		f.loop.Advance(2 * message.ForkNoticeInterval)
		if count := len(listReceived[*message.ForkNotice](f)) - previousCount; (count == 0) != isResolved {
			t.Fatalf("the operator sent %d notices with isResolved %t", count, isResolved)
		}
		p.resolveFork()
	}
}
