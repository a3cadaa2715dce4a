package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The leader requests load reports five times a second until 5 s after its last permit has ended, and then once.
func TestNoPermitOutlastsTheSessionsThatWaitedForAMember(t *testing.T) {
	for name, delays := range map[string]answerDelays{
		"late dealing":   {dealing: 400 * time.Millisecond},
		"no endorsement": {endorsement: never, acknowledgement: never},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.SaturateProcessors()
			c.Intercept = delayAnswers(c, delays)
			offerLoad(c, 30, 0)
			c.Loop.Advance(5500 * time.Millisecond)
			c.Sent = nil
			c.Loop.Advance(2 * time.Second)
			sendTimes := make(map[uint64]bool)
			for _, request := range refereetest.ListSent[*message.LoadRequest](c) {
				sendTimes[request.SendTime] = true
			}
			c.RequireEqual("the number of rounds of load requests in 2 s", len(sendTimes), 2)
		})
	}
}

func TestNoSpeculationStartsWhileACertificateIsVerified(t *testing.T) {
	c := startCluster(t)
	c.SaturateProcessors()
	delayMember := delayAnswers(c, answerDelays{dealing: 400 * time.Millisecond})
	arrivalTimes := make(map[protocol.SessionID]time.Duration)
	c.Intercept = func(m *refereetest.Message) {
		delayMember(m)
		switch content := m.Content.(type) {
		case *message.CertificateSubmission:
			arrivalTimes[content.SessionID] = c.Loop.Now() + m.Delay
			c.UtilizationPercent = 0
		case *message.KeyVerification:
			m.Delay += time.Second
		case *message.Release:
			if arrivalTime, found := arrivalTimes[content.SessionID]; found && content.Disputed && c.Loop.Now() > arrivalTime {
				t.Errorf("the dispute of session %s started after its certificate had arrived", content.SessionID)
			}
		}
	}
	offerLoad(c, 12, 0)
	if len(arrivalTimes) == 0 {
		t.Fatal("no session had a certificate")
	}
}
