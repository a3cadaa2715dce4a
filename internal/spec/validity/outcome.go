package validity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Outcome is how a session closed, according to a certified record. Its recovery data is absent, or the record names
// it. The descriptor of a key is that of its session; of an abort's descriptor, only the session ID is verified.
type Outcome struct {
	outcome     protocol.Outcome
	entryDigest protocol.Digest
}

// GetEntryDigest returns the Merkle leaf hash of a reshare's closing record, and zero for any other session.
func (o *Outcome) GetEntryDigest() protocol.Digest { return o.entryDigest }

// GetOutcome returns the content.
func (o *Outcome) GetOutcome() *protocol.Outcome { return &o.outcome }

// SeenHeaders are headers that a member has seen in a session, in ascending order of their dealers.
type SeenHeaders struct {
	Session *protocol.Session
	Headers []protocol.Header
	// HasOwnHeader is set if the member has itself signed one of Headers for Session.
	HasOwnHeader bool
}

// HeaderFinder returns the headers that a claim omits, or nil if the caller lacks one. For any other claim, it returns
// only the caller's own header, or nil.
type HeaderFinder func(*record.OutcomeClaim) *SeenHeaders

// VerifyOutcomes checks that checkpoint contains the closing records of claims, which are in ledger order.
// findHeaders may be nil, which refuses claims that omit their headers.
//
// An element of the result is nil if no header of the record names the claim's descriptor. That is no error, because
// before protocol version 3 a faulty leader could commit such a record, and every replica then serves it.
func VerifyOutcomes(
	checkpoint *CertifiedCheckpoint, claims []*record.OutcomeClaim, proof record.Proof, findHeaders HeaderFinder,
) ([]*Outcome, error) {
	if len(claims) == 0 {
		return nil, nil
	}
	outcomes, indices, entries := make([]*Outcome, len(claims)), make([]uint64, len(claims)), make([][]byte, len(claims))
	for position, claim := range claims {
		var err error
		indices[position] = claim.Index
		if claim.Omitted != nil {
			outcomes[position], entries[position], err = expandClaim(claim, findHeaders)
		} else {
			entries[position] = claim.Entry
			outcomes[position], err = decodeFullClaim(claim, findHeaders)
		}
		if err != nil {
			return nil, fmt.Errorf("outcome at ledger index %d: %w", claim.Index, err)
		}
		if verified := outcomes[position]; verified != nil && verified.outcome.Descriptor.Generation > 0 {
			verified.entryDigest = record.ComputeEntryDigest(entries[position])
		}
	}
	if err := checkpoint.GetSigned().VerifyBatchInclusion(indices, entries, proof); err != nil {
		return nil, err
	}
	return outcomes, nil
}

// expandClaim binds the descriptor by the caller's own header, if the record has it, and otherwise by a signature.
func expandClaim(claim *record.OutcomeClaim, findHeaders HeaderFinder) (*Outcome, []byte, error) {
	if findHeaders == nil {
		return nil, nil, errors.New("the headers are omitted")
	}
	seen := findHeaders(claim)
	if seen == nil || !seen.HasOwnHeader && !hasAuthenticHeader(seen.Session, seen.Headers) {
		return nil, nil, errors.New("the member does not have the omitted headers")
	}
	entry := claim.ExpandEntry(seen.Headers)
	verified, err := decodeOutcome(claim.Index, entry, seen.Session.Descriptor)
	if err != nil {
		return nil, nil, err
	}
	isSame := func(recorded, known protocol.Header) bool { return recorded.HasSameContent(&known) }
	key := verified.outcome.Record
	if key == nil || !slices.EqualFunc(key.Headers, seen.Headers, isSame) {
		return nil, nil, errors.New("the record does not hold the acknowledged headers")
	}
	key.Hints = claim.Hints
	return verified, entry, nil
}

func hasAuthenticHeader(session *protocol.Session, headers []protocol.Header) bool {
	return slices.ContainsFunc(headers, func(header protocol.Header) bool { return session.VerifyHeader(&header) == nil })
}

// hasOwnHeader reports whether headers include one that the caller has signed for context, which needs no verification.
func (s *SeenHeaders) hasOwnHeader(context protocol.Digest, headers []protocol.Header) bool {
	return s != nil && s.HasOwnHeader && len(s.Headers) == 1 && s.Session.Context == context &&
		slices.ContainsFunc(headers, func(header protocol.Header) bool {
			return header.HasSameContent(&s.Headers[0]) && header.Signature == s.Headers[0].Signature
		})
}

func decodeFullClaim(claim *record.OutcomeClaim, findHeaders HeaderFinder) (*Outcome, error) {
	if claim.Descriptor == nil {
		return nil, errors.New("the descriptor is missing")
	}
	verified, err := decodeOutcome(claim.Index, claim.Entry, claim.Descriptor)
	if err != nil || verified.outcome.Record == nil {
		return verified, err
	}
	key := verified.outcome.Record
	// The log does not hold the descriptor, but each header's signature covers its hash.
	// A record from before protocol version 3 may have invalid headers.
	session := &protocol.Session{Descriptor: claim.Descriptor, Context: claim.Descriptor.ComputeContext()}
	isBound := findHeaders != nil && findHeaders(claim).hasOwnHeader(session.Context, key.Headers)
	if len(session.GetDealers()) != len(session.Members) || !isBound && !hasAuthenticHeader(session, key.Headers) {
		return nil, nil
	}
	if claim.RecoveryData != nil &&
		(key.Dispute == nil || claim.RecoveryData.ComputeDigest() != key.Dispute.RecoveryDataDigest) {
		return nil, errors.New("the key record does not name this recovery data")
	}
	key.Hints = claim.Hints
	verified.outcome.RecoveryData, verified.outcome.ExchangeProofs = claim.RecoveryData, claim.ExchangeProofs
	return verified, nil
}

func decodeOutcome(index uint64, entry []byte, descriptor *protocol.Descriptor) (*Outcome, error) {
	var decoded record.Record
	if err := wire.Decode(entry, &decoded); err != nil {
		return nil, err
	}
	outcome := protocol.Outcome{LedgerIndex: index, Descriptor: *descriptor}
	var sessionID protocol.SessionID
	switch body := decoded.Body.(type) {
	case record.KeyBody:
		sessionID, outcome.Record = body.GetIssue().SessionID, &body.GetIssue().Key
	case *record.Abort:
		sessionID, outcome.AbortedHeaders = body.SessionID, body.Headers
	default:
		return nil, fmt.Errorf("a %T closes no session", body)
	}
	if sessionID != descriptor.SessionID || outcome.Record == nil && descriptor.OpenIndex > index {
		return nil, fmt.Errorf("the record closes session %s, but the descriptor names session %s with open index %d",
			sessionID, descriptor.SessionID, descriptor.OpenIndex)
	}
	return &Outcome{outcome: outcome}, nil
}
