package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestFollowerRefusesADrawThatArrivesWithTheRemovalOfItsSkippedOperator(t *testing.T) {
	var isWithheld func(*refereetest.Message) bool
	c := startWithReturnedOperator(t, func(m *refereetest.Message) bool {
		return refereetest.HasType[*message.ReturnReport](m) || isWithheld != nil && isWithheld(m)
	})
	isWithheld = func(m *refereetest.Message) bool {
		return m.To == c.Followers[0].GetIdentityKey() && refereetest.HasType[*message.Replication](m)
	}
	c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(50 * time.Millisecond)
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[0].Name, Immediate: true}))
	isWithheld = nil
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the key count", int(c.Leader.GetView().Counters.Keys), 0)
}
