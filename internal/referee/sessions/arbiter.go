package sessions

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// startArbiter connects a dispute.Arbiter to the router.
func (m *manager) startArbiter() {
	c := m.Context
	m.arbiter = dispute.NewArbiter(dispute.ArbiterConfig{
		Genesis: c.Genesis, ReplicaIndex: c.ReplicaIndex, Loop: c, Sender: c, Logger: c.Logger,
		Ledger: arbiterLedger{c}, Verifier: keyVerifier{c}, Admission: m,
		IsReplicaImpaired: c.IsReplicaImpaired, OnMissingDealings: m.countLateDealings,
	})
	machine.HandleEvent(c, func(machine.TermStarted) {
		for _, party := range slices.Concat(c.Genesis.Coordinators, c.Genesis.Referees) {
			if c.IsConnected(party.Key) {
				m.arbiter.HandleConnect(party.Key)
			}
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) { m.arbiter.HandleConnect(peer.Key) })
	machine.HandleEvent(c, func(peer machine.Disconnected) { m.arbiter.HandleDisconnect(peer.Key) })
	machine.HandleEvent(c, func(event machine.JudgmentStarted) { m.arbiter.HoldSession(event.SessionID) })
	machine.HandleEvent(c, func(event machine.JudgmentFinished) { m.arbiter.ReleaseSession(event.SessionID) })
	machine.HandleEvent(c, func(event disputeStarted) { m.arbiter.RecordLocalDispute(event.hasUnresponsiveMember) })
	machine.HandleEvent(c, func(event disputeAborted) { m.arbiter.AbortSession(event.session, event.abort) })
	routeMessage[*message.CertificateSubmission](c, machine.RoleCoordinator, m.handleArbiterMessage)
	routeMessage[*message.DelayReport](c, machine.RoleCoordinator, m.handleArbiterMessage)
	routeMessage[*message.DisputeRequest](c, machine.RoleCoordinator, m.handleArbiterMessage)
	routeMessage[*message.DisputeProgress](c, machine.RoleReplica, m.handleArbiterMessage)
	routeMessage[*message.DisputeResult](c, machine.RoleReplica, m.handleArbiterMessage)
	machine.HandleStop(c, func() {
		for _, total := range m.listArbiterTotals() {
			c.Emit(total)
		}
		m.arbiter.Close()
	})
}

func (m *manager) handleArbiterMessage(from signature.PublicKey, received message.Message) {
	m.arbiter.HandleMessage(from, received)
	m.openSessions() // A delayed session has freed its permit.
}

func routeMessage[M message.Message](
	c *machine.Context, role machine.Role, handle func(signature.PublicKey, message.Message),
) {
	machine.HandleMessage(c, role, func(from machine.Peer, received M) { handle(from.Key, received) })
}

// keyVerifier implements dispute.KeyVerifier with the events of package verification.
type keyVerifier struct{ *machine.Context }

func (v keyVerifier) PrepareCertificate(session *protocol.Session, coordinator signature.PublicKey) {
	v.Publish(machine.CoordinatorAssigned{Session: session, Coordinator: coordinator})
}

func (v keyVerifier) PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	v.Publish(machine.KeyDrafted{Session: session, Draft: draft, Inputs: inputs})
}

func (v keyVerifier) VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
	done func(*protocol.VerifiedKey, error),
) {
	drafted := machine.KeyDrafted{Session: session, Draft: draft, Inputs: inputs}
	v.Publish(machine.VerificationRequested{KeyDrafted: drafted, Done: done})
}
