package simulation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// signingHistory is what tenants have authorized and honest operators have signed. It depends only on their messages.
type signingHistory struct {
	// requests is keyed by the digest of the authorization.
	requests   map[protocol.Digest]*signingRequest
	usedNonces map[string]bool
	// ecdsaPartials is keyed by the commitment to the nonce.
	ecdsaPartials map[dkls.Digest][]byte
	// ecdsaRuns holds the IDs of the ECDSA runs that leaders have assigned.
	ecdsaRuns map[message.RunID]bool
	// scannedCount is the number of ledger entries that were searched for authorizations.
	scannedCount int
}

func newSigningHistory() signingHistory {
	return signingHistory{requests: make(map[protocol.Digest]*signingRequest), usedNonces: make(map[string]bool),
		ecdsaPartials: make(map[dkls.Digest][]byte), ecdsaRuns: make(map[message.RunID]bool)}
}

type signingRequest struct {
	publicKey, message []byte
	purpose            protocol.Purpose
	isInLedger         bool
	// ledgerIndex is that of the latest record of the request.
	ledgerIndex uint64
	tenant      string
	// isRevoked is set if the spending key was revoked before it made the request.
	isRevoked bool
	// isAssigned is set once a leader has given the request to a coordinator, which needs no replica to continue.
	isAssigned bool
	// lossTerm is the term of the first last resort after the latest assignment, or 0.
	lossTerm uint64
}

// isExemptFromSuspension reports whether the request was assigned before a last resort of which neither the fence nor
// the record has reached a holder. knownLossTerm is the term of the latest one that has.
func (r *signingRequest) isExemptFromSuspension(knownLossTerm uint64) bool {
	return knownLossTerm < r.lossTerm
}

func (h *signingHistory) observeAssignment(assignment *message.SigningAssignment) {
	if len(assignment.Committee) > 0 {
		h.ecdsaRuns[assignment.Request.RunID] = true
	}
	if request := h.requests[assignment.Request.Context.AuthorizationDigest]; request != nil {
		request.isAssigned, request.lossTerm = true, 0
	}
}

// markRunsBeforeLoss must be called at a last resort. See journal/bugs/simulation-rejects-an-earlier-run.md.
func (h *signingHistory) markRunsBeforeLoss(lossTerm uint64) {
	for _, request := range h.requests {
		if request.isAssigned && request.lossTerm == 0 {
			request.lossTerm = lossTerm
		}
	}
}

// signingInbox records the signing requests that reach an operator's process.
type signingInbox struct {
	message.Handler
	contexts map[message.RunID][]*protocol.SigningContext
	attempts map[message.RunID][]*protocol.SigningAttempt
	// ecdsaJoins holds the commitments that the process has sent.
	ecdsaJoins map[message.AttemptNumber]dkls.Digest
}

func newSigningInbox(operator message.Handler) *signingInbox {
	return &signingInbox{operator, make(map[message.RunID][]*protocol.SigningContext),
		make(map[message.RunID][]*protocol.SigningAttempt), make(map[message.AttemptNumber]dkls.Digest)}
}

// HandleMessage implements message.Handler.
func (i *signingInbox) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.NonceRequest:
		i.contexts[m.RunID] = append(i.contexts[m.RunID], &m.Context)
	case *message.ECDSAJoinRequest:
		i.contexts[m.RunID] = append(i.contexts[m.RunID], &m.Context)
	case *message.PartialRequest:
		i.attempts[m.RunID] = append(i.attempts[m.RunID], &m.Attempt)
	}
	i.Handler.HandleMessage(from, received)
}

// findSignedInput returns the context and the signer's public nonce that the signature of response covers, or nil.
func (i *signingInbox) findSignedInput(
	signer signature.PublicKey, response *message.PartialResponse,
) (*protocol.SigningSession, []byte) {
	for _, context := range i.contexts[response.Next.RunID] {
		session, err := protocol.NewSigningSession(context)
		if err != nil {
			continue
		}
		for _, attempt := range i.attempts[response.Next.RunID] {
			for index := range attempt.Signers.All() {
				if signature.Verify(signer, session.ComputePartialDigest(attempt, index, response.Partial.Value),
					response.Partial.Signature) {
					size := frost.GetNonceSize(session.Group)
					return session, attempt.Nonces[attempt.Signers.CountBelow(index)*size:][:size]
				}
			}
		}
	}
	return nil, nil
}

// checkPartial requires a new nonce, and an authorization that the ledger already holds, of an honest operator.
func (s *simulation) checkPartial(signer *node, response *message.PartialResponse) error {
	h := &s.signingHistory
	session, nonce := signer.process.signingInbox.findSignedInput(signer.key, response)
	if session == nil {
		return errors.New(signer.name + " sent a partial signature that matches no request")
	}
	if h.usedNonces[string(nonce)] {
		return fmt.Errorf("%s used nonce %x twice", signer.name, nonce)
	}
	h.usedNonces[string(nonce)] = true
	return s.checkAuthorization(signer, session, protocol.SchemeSchnorr)
}

// checkAuthorization checks a partial signature with scheme that an honest operator has made in session.
func (s *simulation) checkAuthorization(signer *node, session *protocol.SigningSession, scheme protocol.Scheme) error {
	s.result.Partials++
	s.scanAuthorizations()
	request := s.signingHistory.requests[session.AuthorizationDigest]
	switch {
	case request == nil || !request.isInLedger || !bytes.Equal(request.publicKey, session.PublicKey) ||
		!bytes.Equal(request.message, session.Message) || len(session.Tweaks) > 0:
		return fmt.Errorf("%s signed %q with key %x without an authorization in the ledger", signer.name, session.Message,
			session.PublicKey)
	case request.purpose != scheme.GetSigningPurpose():
		return fmt.Errorf("%s signed by %s for purpose %d", signer.name, scheme, request.purpose)
	case request.isRevoked:
		return fmt.Errorf("%s signed for a revoked spending key", signer.name)
	case s.findTenant(request.tenant).hasUnacceptedLoss &&
		!request.isExemptFromSuspension(signer.process.operator.GetLastResortTerm()):
		return fmt.Errorf("%s signed before its tenant accepted the loss", signer.name)
	}
	s.recordOutput(outputPartial, signer, s.history.view, request.ledgerIndex+1)
	return nil
}

func (s *simulation) scanAuthorizations() {
	s.monitorReferees()
	for h := &s.signingHistory; h.scannedCount < len(s.history.entries); h.scannedCount++ {
		var entry record.Record
		s.reportViolation(wire.Decode(s.history.entries[h.scannedCount], &entry))
		if body, isRequest := entry.Body.(*record.SpendingRequest); isRequest {
			if request := h.requests[body.Authorization.ComputeDigest(s.genesis.ClusterID)]; request != nil {
				request.isInLedger, request.ledgerIndex = true, uint64(h.scannedCount)
			} else {
				s.reportViolation(fmt.Errorf("no tenant made the authorization at ledger index %d", h.scannedCount))
			}
		}
	}
}
