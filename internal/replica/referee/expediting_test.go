package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestCreatesBesideManyResharesWaitForNoBatchOrSegment(t *testing.T) {
	const keyCount, step = 100, 5 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{})
	stepCount := 0
	// measureCreate returns the time until the key is certified, and calls onStep meanwhile.
	measureCreate := func(vaultID string, onStep func()) time.Duration {
		start := c.Loop.Now()
		isCertified := false
		c.Leader.CreateKey(c.Genesis.Tenants[0].Key, c.GetOwner(vaultID), protocol.KeyType{Curve: group.Ed25519},
			scheduler.PriorityLive, func(err error) {
				c.RequireSuccess(err)
				c.Leader.RequestCertification(c.Leader.GetView().Size, 3,
					func(_ *ledger.CertifiedLog, err error) { isCertified = err == nil })
			})
		for !isCertified {
			if onStep(); c.Loop.Now()-start > time.Second {
				t.Fatalf("the key of vault %s is not certified after a second", vaultID)
			}
			c.Loop.Advance(step)
		}
		return c.Loop.Now() - start
	}
	createGenerations(c, keyCount, 1)
	c.Loop.Advance(5 * time.Second)
	idleLatency := measureCreate("idle", func() {})
	startReshare := func() {
		c.StartReshare(c.Leader, fmt.Sprint(stepCount%keyCount), uint32(stepCount/keyCount))
		stepCount++
	}
	for index := range 4 {
		for range 77 {
			startReshare()
			c.Loop.Advance(step)
		}
		if latency := measureCreate(fmt.Sprint("create-", index), startReshare); latency > idleLatency+2*step {
			t.Errorf("create %d takes %v beside 200 reshares a second, expected about %v", index, latency, idleLatency)
		}
	}
	if rate := c.Leader.GetSessionRate(); rate < 145 {
		t.Errorf("the rate of sessions is %d, expected at least 145, which gives the longest intervals", rate)
	}
}
