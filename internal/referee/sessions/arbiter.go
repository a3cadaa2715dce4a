package sessions

import (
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
		Genesis: c.Genesis, MaxDisputes: c.Settings.MaxDisputes,
		Loop: c, Sender: c, Ledger: arbiterLedger{c}, Verifier: keyVerifier{c}, Logger: c.Logger,
		OnMissingDealings:  m.countLateDealings,
		IsFailureSuspected: func() bool { return m.pool.IsFailureSuspected },
		ReportEvidence: func(evidence *protocol.Evidence, culprit signature.PublicKey, done func()) {
			c.Publish(machine.VerdictRequested{Evidence: evidence, Culprit: culprit, Done: done})
		},
	})
	machine.HandleEvent(c, func(machine.TermStarted) {
		for _, coordinator := range c.Genesis.Coordinators {
			if c.IsConnected(coordinator.Key) {
				m.arbiter.HandleConnect(coordinator.Key)
			}
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) { m.arbiter.HandleConnect(peer.Key) })
	machine.HandleEvent(c, func(peer machine.Disconnected) { m.arbiter.HandleDisconnect(peer.Key) })
	machine.HandleEvent(c, func(event machine.JudgmentStarted) { m.arbiter.HoldSession(event.SessionID) })
	machine.HandleEvent(c, func(event machine.JudgmentFinished) { m.arbiter.ReleaseSession(event.SessionID) })
	routeToArbiter[*message.CertificateSubmission](m, machine.RoleCoordinator)
	routeToArbiter[*message.DisputeRequest](m, machine.RoleCoordinator)
	routeToArbiter[*message.DealResponse](m, machine.RoleOperator)
	routeToArbiter[*message.AcknowledgementSubmission](m, machine.RoleOperator)
	routeToArbiter[*message.JustificationSubmission](m, machine.RoleOperator)
	machine.HandleStop(c, func() {
		for _, total := range m.listArbiterTotals() {
			c.Emit(total)
		}
		m.arbiter.Close()
	})
}

func routeToArbiter[M message.Message](m *manager, role machine.Role) {
	machine.HandleMessage(m.Context, role, func(from machine.Peer, received M) {
		m.arbiter.HandleMessage(from.Key, received)
	})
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
