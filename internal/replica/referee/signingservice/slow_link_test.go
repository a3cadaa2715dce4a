package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestCoordinatorStartsAnotherSchnorrRunOnlyIfNoRequestIsInTransit(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	coordinatorCount := len(f.Genesis.Coordinators)
	for _, losesRequests := range []bool{true, false} {
		runNumbers := make(map[message.RunID]int)
		f.Intercept = func(m *refereetest.Message) {
			if protocol.ContainsParty(f.Genesis.Coordinators, m.From) && !protocol.ContainsParty(f.Genesis.Referees, m.To) &&
				!losesRequests {
				m.Delay = 2 * time.Second
			}
			if request, isRequest := m.Content.(*message.NonceRequest); isRequest {
				if runNumbers[request.RunID] == 0 {
					runNumbers[request.RunID] = len(runNumbers) + 1
				}
				m.IsDropped = losesRequests && runNumbers[request.RunID] <= coordinatorCount
			}
		}
		f.requireSignature(9 * time.Second)
		expectedCount := coordinatorCount
		if losesRequests {
			expectedCount++
		}
		f.RequireEqual("the number of runs", len(runNumbers), expectedCount)
		f.Loop.Advance(10 * time.Second)
	}
}
