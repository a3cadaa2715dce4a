package referee_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestCreatesBesideManyResharesWaitForNoBatchOrSegment(t *testing.T) {
	const keyCount, step = 100, 5 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{})
	stepCount := 0
	// measureCreate returns the time until the key is certified, and calls onStep meanwhile.
	measureCreate := func(replica *referee.Node, vaultID string, onStep func()) time.Duration {
		start := c.Loop.Now()
		isCertified := false
		replica.CreateKey(c.Genesis.Tenants[0].Key, c.GetOwner(vaultID), protocol.KeyType{Curve: group.Ed25519},
			scheduler.PriorityLive, func(err error) {
				c.RequireSuccess(err)
				replica.RequestCertification(replica.GetView().Size, 3,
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
	idleLatency := measureCreate(c.Leader, "idle", func() {})
	startReshare := func() {
		c.StartReshare(c.Leader, fmt.Sprint(stepCount%keyCount), uint32(stepCount/keyCount))
		stepCount++
	}
	for index, replica := range slices.Concat(slices.Repeat([]*referee.Node{c.Leader}, 4), c.Followers, c.Followers) {
		for range 77 {
			startReshare()
			c.Loop.Advance(step)
		}
		latency := measureCreate(replica, fmt.Sprint("create-", index), startReshare)
		if latency > idleLatency+2*step {
			t.Errorf("create %d takes %v beside 200 reshares a second, expected about %v", index, latency, idleLatency)
		}
	}
	if rate := c.Leader.GetSessionRate(); rate < 145 {
		t.Errorf("the rate of sessions is %d, expected at least 145, which gives the longest intervals", rate)
	}
}
