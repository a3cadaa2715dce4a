package dispatch

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// embeddedHost implements worker.Host with the replica's own state.
type embeddedHost struct {
	machine.Host
	*openSessions
}

// StartWorkers starts the embedded worker, and the machine that keeps track of the separate ones.
func StartWorkers(c *Context, config RosterConfig) {
	var embedded *worker.Worker
	var separate *roster
	sessions := trackOpenSessions(c, func() {
		embedded.HandleLedgerChange()
		separate.scheduleState()
	})
	embedded, separate = startEmbeddedWorker(c, sessions), startRoster(c, config, sessions)
}

// startEmbeddedWorker starts the worker that every replica runs in its own process. Like a separate one, it gets no
// key.
func startEmbeddedWorker(c *Context, sessions *openSessions) *worker.Worker {
	host := embeddedHost{c.Host, sessions}
	w := worker.New(worker.Config{Genesis: c.Genesis, ReplicaIndex: c.ReplicaIndex, Loop: c.Scope, Sender: c.Scope,
		Host: host, Logger: c.Logger})
	routeMessage[*message.WorkerAssignment](c, machine.RoleReplica, w)
	routeMessage[*message.SessionStatus](c, machine.RoleReplica, w)
	routeMessage[*message.Release](c, machine.RoleReplica, w)
	routeMessage[*message.DraftReceipt](c, machine.RoleReplica, w)
	routeMessage[*message.KeyVerificationRequest](c, machine.RoleReplica, w)
	routeMessage[*message.KeyVerificationRequest](c, machine.RoleWorker, w)
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, response *message.DealResponse) {
		if !w.HasSession(response.SessionID) {
			c.Publish(machine.LateDealingReceived{From: from, Response: response})
		}
		w.HandleMessage(from.Key, response)
	})
	// Evidence reaches the replica's judge directly.
	routeMessage[*message.AcknowledgementSubmission](c, machine.RoleOperator, w)
	routeMessage[*message.DealingRejection](c, machine.RoleOperator, w)
	routeMessage[*message.JustificationSubmission](c, machine.RoleOperator, w)
	routeMessage[*message.DisputeReceipt](c, machine.RoleOperator, w)
	routeMessage[*message.UnusedCombination](c, machine.RoleOperator, w)
	machine.HandleEvent(c, func(peer machine.Connected) { w.HandleConnect(peer.Key) })
	machine.HandleEvent(c, func(event machine.Committed) {
		for index := range event.Results {
			if issue, isIssue := event.Results[index].Command.Body.(*record.Issue); isIssue {
				observeMembers(w, c.GetView().GetRegistry(), event.Results[index].ClosedSession, &issue.Key)
			}
		}
	})
	machine.HandleEvent(c, func(query *machine.MetricsQuery) {
		recordStatistics(query.Values.RecordValue, w.GetStatistics())
	})
	machine.HandleEvent(c, func(progressDue) { c.Publish(progressReported{c.getOwnKey(), w.ListProgress()}) })
	return w
}

// observeMembers tells the worker who has signed a key record, so that it knows the absent ones at a low rate too.
func observeMembers(w *worker.Worker, registry *state.Registry, closed *state.ClosedSession, key *protocol.KeyRecord) {
	answered := protocol.NewIndexRange(len(closed.Members))
	if key.Dispute != nil {
		answered = 0
		for _, acknowledgement := range key.Dispute.Acknowledgements {
			answered.Add(acknowledgement.Member)
		}
	}
	for index, member := range closed.Members {
		w.ObserveMember(registry.Operators[member.Operator].SigningKey, answered.Contains(protocol.Index(index+1)))
	}
}

func routeMessage[M message.Message](c *Context, role machine.Role, w *worker.Worker) {
	machine.HandleMessage(c, role, func(from machine.Peer, received M) { w.HandleMessage(from.Key, received) })
}
