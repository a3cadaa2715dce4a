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
		Genesis: c.Genesis, VRFKey: c.VRFKey, MaxDisputes: c.Settings.MaxDisputes,
		Loop: c, Sender: c, Ledger: arbiterLedger{c}, Random: c.Random, Logger: c.Logger,
		OnMissingDealings:  m.countLateDealings,
		IsFailureSuspected: func() bool { return m.pool.IsFailureSuspected },
		ReportEvidence: func(evidence *protocol.Evidence, culprit signature.PublicKey, done func()) {
			c.Publish(machine.VerdictRequested{Evidence: evidence, Culprit: culprit, Done: done})
		},
		DelegateVerification: func(s *protocol.Session, certificate *protocol.Certificate, done func(*protocol.KeyRecord)) {
			c.Publish(machine.VerificationRequested{Session: s, Certificate: certificate, Done: done})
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
