package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestResumedSessionOfARevokedCertificateHasNoSuccessor(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	second := protocol.Party{Name: c.Genesis.Tenants[0].Name, Key: protocoltest.NewKey("second").GetPublicKey()}
	c.RequireSuccess(c.SubmitAction(&record.AddTenantKey{Party: second}))
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Assignment](m) }
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("the session is open", time.Second, func() bool { return c.Leader.GetView().Counters.OpenSessions == 1 })
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenantKey{Party: c.Genesis.Tenants[0]}))

	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	c.RestartAllReplicas()
	c.WaitForLeader()
	c.WaitUntil("the session aborts", 2*time.Minute, func() bool { return c.Leader.GetView().Counters.OpenSessions == 0 })
	c.Intercept = nil
	c.Loop.Advance(15 * time.Second)
	c.RequireEqual("the open session count", int(c.Leader.GetView().Counters.OpenSessions), 0)
	c.RequireEqual("the key count", int(c.Leader.GetView().Counters.Keys), 0)

	call := &refereetest.Call{GenerationCount: 1}
	c.Leader.CreateKey(second.Key, c.GetOwner("vault"),
		protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, func(err error) {
			call.IsFinished, call.Err = true, err
		})
	c.RequireSuccess(c.WaitForCall(call, 5*time.Second))
}
