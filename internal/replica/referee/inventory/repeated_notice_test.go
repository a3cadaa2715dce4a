package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A replica whose recovery is still pending repeats its notice on each new link.
func TestNoticeOfAFinishedRecoveryStopsNoReplicaAtVersion3(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	f.createKey("vault")
	var notices []refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.RecoveryNotice](m) {
			notices = append(notices, *m)
		}
	}
	f.recoverReferee(f.TakeBackup())
	f.Loop.Advance(time.Second)
	repeated := notices[0]
	notices = nil
	f.SendMessage(repeated.From, repeated.To, repeated.Content)
	for range 100 {
		f.Loop.Advance(10 * time.Millisecond)
		f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
	}
	f.RequireEqual("the notice count", len(notices), 1)
}
