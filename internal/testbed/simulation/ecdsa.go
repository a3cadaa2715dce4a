package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// ecdsaSignatureCount is the number of signatures with an ECDSA key besides those that every key makes.
const ecdsaSignatureCount = 4

// isECDSASeed selects few seeds, because the setups of one committee take about a second of processor time.
func isECDSASeed(seed uint64) bool { return seed%4 == 2 }

// isECDSACheaterSeed reports whether the run's cheating operators, if it has any, have one of ecdsaBehaviors.
func isECDSACheaterSeed(seed uint64) bool { return seed%8 == 6 }

var ecdsaBehaviors = []cheat.Behavior{cheat.InvalidExtension, cheat.InvalidProduct, cheat.InvalidPartial,
	cheat.MalformedSigning, cheat.DelaySigning, cheat.ForceResets, cheat.MalformedSigning}

// isHonestInECDSA reports whether coordinator sends no mutated copy of m after the faults. That applies only if both
// coordinators mutate. A signature is required even then, but ECDSA promises one only with a coordinator that relays an
// attempt and its result faithfully. See journal/bugs/simulation-has-no-honest-coordinator.md.
func (s *simulation) isHonestInECDSA(coordinator *node, m message.Message) bool {
	var isECDSA bool
	switch m := m.(type) {
	case *message.ECDSAJoinRequest, *message.ECDSAParts, *message.ECDSARequest:
		isECDSA = true
	case *message.SigningResult:
		isECDSA = s.signingHistory.ecdsaRuns[m.RunID]
	}
	return isECDSA && coordinator == s.coordinators[0] && !slices.ContainsFunc(s.coordinators, func(n *node) bool {
		return !n.isCheater || !s.coalition.cheatsAfterFaults(n)
	})
}

// scheduleECDSAKey enrolls a tenant as early as it can, and then creates its ECDSA key.
func (s *simulation) scheduleECDSAKey() {
	t := drawElement(s, s.tenants[:len(s.genesis.Tenants)])
	var attemptCreate func()
	attemptCreate = func() {
		switch view := s.history.view; {
		case s.clock.Now() >= faultDuration:
			return
		case view == nil:
		case getEnrollment(view, t).Chain != nil:
			s.startRequest(request{owner: log.Owner{Tenant: t.name, VaultID: "ecdsa"}, curve: group.Secp256k1,
				scheme: protocol.SchemeECDSA})
			return
		case getEnrollment(view, t).Pending == nil:
			t.startChange(func(done func()) { s.enrollSpendingKey(t, true, done) })
		}
		s.clock.Schedule(maxRetryDelay, attemptCreate)
	}
	s.clock.Schedule(maxRetryDelay, attemptCreate)
}

// scheduleECDSASignatures spreads signatures over the remaining faults.
func (s *simulation) scheduleECDSASignatures(owner log.Owner) {
	for range ecdsaSignatureCount {
		s.pendingRequestCount++
		s.clock.Schedule(s.drawDuration(max(faultDuration-s.clock.Now(), time.Second)), func() {
			s.pendingRequestCount--
			s.startSignature(owner)
		})
	}
}

// checkECDSAAnswer requires of an honest operator that it signs once per join, and only what the ledger authorizes.
func (s *simulation) checkECDSAAnswer(signer *node, answer *message.ECDSAAnswer) error {
	if answer.Envelope == nil || answer.Step.Round != dkls.RoundSign {
		return nil
	}
	inbox := signer.process.signingInbox
	commitment, hasJoined := inbox.ecdsaJoins[answer.AttemptNumber]
	if !hasJoined {
		return errors.New(signer.name + " sent an ECDSA partial signature without a join")
	}
	partials := s.signingHistory.ecdsaPartials
	if first, exists := partials[commitment]; exists && !bytes.Equal(first, answer.Envelope.Broadcast) {
		return fmt.Errorf("%s signed twice with the nonce of commitment %x", signer.name, commitment)
	}
	partials[commitment] = answer.Envelope.Broadcast
	// The answer does not name its context, and a faulty coordinator may have offered several for one run.
	err := errors.New(signer.name + " sent an ECDSA partial signature that matches no request")
	for _, context := range inbox.contexts[answer.RunID] {
		if session, sessionErr := protocol.NewSigningSession(context); sessionErr == nil && err != nil {
			err = s.checkAuthorization(signer, session, protocol.SchemeECDSA)
		}
	}
	return err
}
