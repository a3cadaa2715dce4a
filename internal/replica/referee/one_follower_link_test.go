package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Each of the first operators is offline, and then answers only a follower of its own, which refuses the draws that
// skip it.
func TestOperatorsThatReachOneFollowerEachStopNoSession(t *testing.T) {
	for _, test := range []struct{ operatorCount, stoppedFollowerCount int }{{1, 0}, {1, 1}, {2, 0}, {3, 1}, {4, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 20, CommitteeSize: 13, Threshold: 9})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			for _, stopped := range c.Followers[len(c.Followers)-test.stoppedFollowerCount:] {
				stopped.Stop()
			}
			faulty, answered := c.Genesis.Operators[:test.operatorCount], make(map[signature.PublicKey]signature.PublicKey)
			for _, operator := range faulty {
				answered[operator.SigningKey] = signature.PublicKey{}
			}
			c.Intercept = func(m *refereetest.Message) {
				follower, isFaulty := answered[m.From]
				m.IsDropped = isFaulty && m.To != follower
			}
			c.Loop.Advance(5 * time.Second)
			for index, operator := range faulty {
				if !c.Leader.GetView().Registry.Operators[index].IsUnavailable() {
					t.Fatalf("operator %d is still online", index)
				}
				answered[operator.SigningKey] = c.Followers[index].GetIdentityKey()
			}
			c.Loop.Advance(5 * time.Second)
			if len(refereetest.ListSent[*message.ReturnReport](c)) == 0 {
				t.Fatal("no follower has reported a return")
			}
			for generation := range uint32(3) {
				c.CreateKeys(c.Leader, 8)
				c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", generation), 15*time.Second))
				c.Loop.Advance(2 * time.Second)
			}
		})
	}
}
