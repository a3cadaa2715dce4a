package simulation

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// accountability records the cheats that must end in a verdict.
type accountability struct {
	accusations []accusation
	// invalidBodies holds the body digests of the dealings with an invalid share for an honest member.
	invalidBodies []protocol.Digest
	// isNextDealingInvalid is set from a cheater's report of such a dealing until it sends the dealing.
	isNextDealingInvalid bool
	// invalidDealings also holds the malformed ones. nextInvalidDealing is like isNextDealingInvalid.
	invalidDealings    []*invalidDealing
	nextInvalidDealing *invalidDealing
	receivedCheats     []*receivedCheat
	// padDifferences maps the commitment of each signed pad that an honest dealer has used to the revealed difference.
	padDifferences map[string]string
}

// accusation is evidence that an honest operator holds.
type accusation struct {
	accuser *node
	culprit signature.PublicKey
	// isDurable is set once the accuser has finished all offloaded work, and so any sync of the evidence.
	isDurable bool
	// precedesLoss is set if a last resort may have lost the verdict, after the evidence had left the outbox.
	precedesLoss bool
}

// observeMessage sees each message before the network can drop it.
func (s *simulation) observeMessage(sender *node, sent message.Message) {
	switch m := sent.(type) {
	case *message.DealRequest:
		if s.coalition.crashesVictim {
			s.crashVictim(&m.Signed.Descriptor)
		}
	case *message.KeyRequest:
		s.result.Relayed++
	case *message.KeyVerification:
		if m.Signature != (signature.Signature{}) {
			s.result.Delegated++
		}
	case *message.SigningAssignment:
		s.signingHistory.observeAssignment(m)
	case *message.SegmentCertificate:
		s.result.RelayedSegments++
	case *message.CertifiedOutcomeBatch:
		claims, _ := m.DecodeClaims()
		if sender.role == roleWorker {
			s.result.RelayedOutcomes += len(claims)
		}
		for _, claim := range claims {
			if claim.Omitted != nil {
				s.result.Abbreviated++
			}
		}
	case *message.DealResponse:
		if _, isKnown := s.dealtConstants[string(m.Dealing.Header.Constant)]; !isKnown && !sender.isCheater {
			s.dealtConstants[string(m.Dealing.Header.Constant)] = s.recoveryCount
		}
		if s.isNextDealingInvalid {
			s.invalidBodies, s.isNextDealingInvalid = append(s.invalidBodies, m.Dealing.Header.BodyDigest), false
		}
		if next := s.nextInvalidDealing; next != nil {
			next.bodyDigest, s.invalidDealings, s.nextInvalidDealing = m.Dealing.Header.BodyDigest,
				append(s.invalidDealings, next), nil
		}
	case *message.DealingAuditRequest:
		s.observeAuditRequest(sender, m)
	case *message.JustificationSubmission:
		s.observePadUses(sender, &m.Justification)
	case *message.EvidenceSubmission:
		isKnown := slices.ContainsFunc(s.accusations, func(a accusation) bool {
			return a.accuser == sender && a.culprit == m.Culprit
		})
		if !isKnown && !sender.isCheater && sender.role == roleOperator {
			s.accusations = append(s.accusations, accusation{accuser: sender, culprit: m.Culprit})
			s.onAccusation.fireOnce(sender)
		}
	}
}

func (a *accountability) markDurableAccusations() {
	a.markStoredCheats()
	for index, pending := range a.accusations {
		if p := pending.accuser.process; p != nil && p.offloadCount == 0 {
			a.accusations[index].isDurable = true
		}
	}
}

// discardAccusations drops the evidence that a crash, or the loss of its disk, may take from accuser.
func (a *accountability) discardAccusations(accuser *node, isDiskLost bool) {
	a.discardReceivedCheats(accuser, isDiskLost)
	a.accusations = slices.DeleteFunc(a.accusations, func(a accusation) bool {
		return a.accuser == accuser && (isDiskLost || !a.isDurable)
	})
}

// resetAfterLoss keeps only the accusations, because operators submit their evidence again after a last resort.
func (a *accountability) resetAfterLoss() {
	*a = accountability{accusations: a.accusations}
	for index := range a.accusations {
		a.accusations[index].precedesLoss = true
	}
}

func (s *simulation) isEjected(operator signature.PublicKey) bool {
	return s.history.view.Registry.IsEjected(operator)
}

// checkEvidenceIsKept requires that evidence leaves an outbox only after its verdict.
func (s *simulation) checkEvidenceIsKept() error {
	for _, a := range s.accusations {
		if p := a.accuser.process; p != nil && p.operator != nil && a.isDurable && !a.precedesLoss &&
			!s.isEjected(a.culprit) && p.operator.GetStatus().PendingEvidenceCount == 0 {
			return fmt.Errorf("%s deleted its evidence against %s, which is not ejected", a.accuser.name, a.culprit)
		}
	}
	return nil
}

func (s *simulation) checkAccusedAreEjected() error {
	for _, a := range s.accusations {
		if !s.isEjected(a.culprit) {
			return fmt.Errorf("%s found evidence against %s, which is not ejected", a.accuser.name, a.culprit)
		}
	}
	return s.checkReceivedCheatsEject()
}

// checkInvalidDealersAreEjected covers dealers that qualified because their victim was absent.
func (s *simulation) checkInvalidDealersAreEjected(key *query.Key) error {
	for _, header := range key.Record.Headers {
		if slices.Contains(s.invalidBodies, header.BodyDigest) &&
			!s.isEjected(key.Descriptor.GetDealers()[header.Dealer-1].SigningKey) {
			return fmt.Errorf("qualified dealer %d dealt an invalid share and is not ejected", header.Dealer)
		}
	}
	return nil
}
