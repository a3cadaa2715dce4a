package simulation

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// misuseDuration covers the recovery and both delays that it can start again.
	misuseDuration = 10 * time.Second
	misuseInterval = 500 * time.Millisecond
)

// revocations holds the credentials whose revocation or replacement the referee has acknowledged. Each tenant holds its
// own revoked spending keys.
type revocations struct {
	certificates, observers []protocol.Party
	// quorums holds the authorities whose administrators were replaced.
	quorums []*protocol.Authority
}

// useRevokedCredentials presents each one to every new leader at once, and to the current one for misuseDuration.
func (s *simulation) useRevokedCredentials() {
	s.onLeadership = s.presentRevokedCredentials
	for delay := misuseInterval; delay <= misuseDuration; delay += misuseInterval {
		s.clock.Schedule(delay, func() { s.callLeader(func(error) {}, s.presentRevokedCredentials) })
	}
	s.earliestConvergence = max(s.earliestConvergence, s.clock.Now()+misuseDuration)
}

// presentRevokedCredentials reports a violation if leader carries out a request with a revoked credential.
func (s *simulation) presentRevokedCredentials(p *process) {
	leader := p.referee
	requireRefusal := func(description string) func(error) {
		return func(err error) {
			if err == nil {
				s.reportViolation(fmt.Errorf("the referee accepted %s", description))
			}
		}
	}
	for _, quorum := range s.revoked.quorums {
		done := requireRefusal("an action of the removed " + quorum.Administrators[0].Name)
		leader.SubmitAdminAction(signAction(quorum, 0, &record.AddAuditor{Party: ledgertest.NewParty("intruder")}),
			func(_ uint64, err error) {
				if err == nil && s.precedesLatestRecovery(p) { // Lost machines can commit, but their API must not respond.
					p.releaseOutput(outputRecord, func(_ *ledger.View, err error) { done(err) })
					return
				}
				done(err)
			})
	}
	for _, certificate := range s.revoked.certificates {
		// The API server authenticates only the certificates that its ledger lists.
		if leader.GetView().Registry.FindTenantByKey(certificate.Key) != nil {
			leader.CreateKey(certificate.Key, log.Owner{Tenant: certificate.Name, VaultID: "intruder"},
				protocol.KeyType{Curve: group.Ed25519},
				scheduler.PriorityLive, requireRefusal("a revoked certificate of "+certificate.Name))
		}
	}
	for _, t := range s.tenants {
		vaults := listVaults(leader.GetView(), t.name)
		for _, key := range t.spendingKeys {
			if key.isRevoked && len(vaults) > 0 {
				s.requestSignature(p, drawElement(s, vaults).Owner, key, requireRefusal("a revoked spending key of "+t.name))
			}
		}
	}
}

// precedesLatestRecovery reports whether the ledger of p lacks a recovery that the cluster has committed.
func (s *simulation) precedesLatestRecovery(p *process) bool {
	return p.getView().GetTerm() < s.history.view.GetTerm()
}

// checkRevocations requires that the ledger has undone no acknowledged revocation or replacement.
func (s *simulation) checkRevocations() error {
	view := s.history.view
	registry := view.Registry
	for _, certificate := range s.revoked.certificates {
		if identity := registry.FindTenantByKey(certificate.Key); identity != nil && !identity.IsRevoked {
			return fmt.Errorf("a revoked certificate of %s is valid", certificate.Name)
		}
	}
	for _, party := range s.revoked.observers {
		if registry.HasRole(party.Key, state.RoleAuditor) || registry.HasRole(party.Key, state.RoleArchivist) {
			return fmt.Errorf("the revoked %s has its role", party.Name)
		}
	}
	for _, t := range s.tenants {
		if active := getEnrollment(view, t).Active; active != nil && t.findSpendingKey(active) == nil {
			return fmt.Errorf("a revoked spending key of %s is active", t.name)
		}
	}
	return nil
}

// checkRepeatedChanges requires that the ledger has the authority changes and the retirements of lost.
func (s *simulation) checkRepeatedChanges(lost *ledger.View) error {
	view := s.history.view
	registry := view.Registry
	if !view.GetAuthority().Extends(lost.GetAuthority()) {
		return fmt.Errorf("the ledger has %d authority changes, expected %d", view.GetAuthority().Number,
			lost.GetAuthority().Number)
	}
	for _, before := range lost.Registry.Operators {
		operator := registry.FindOperatorByKey(before.SigningKey)
		isRetired := before.Status == state.StatusRetiring || before.Status == state.StatusRetired
		if isRetired && operator != nil && operator.Status == state.StatusActive {
			return fmt.Errorf("the %v operator %s is active", before.Status, before.Name)
		}
	}
	return nil
}
