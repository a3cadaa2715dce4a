package dispute

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// dealingBatchSize lets an idle runner validate dealings on several cores, and while others arrive.
	dealingBatchSize = 8
	// maxDealingCount is how many different dealings of one dealer a session validates. Two prove an equivocation.
	maxDealingCount = 2
	// extendedValidationDelay bounds the time for which an extended wait delays the verdict for a malformed dealing.
	extendedValidationDelay = 100 * time.Millisecond
)

// addDealing takes a dealing only from its dealer.
func (d *dispute) addDealing(from signature.PublicKey, dealing *protocol.Dealing) {
	s, dealer := d.session, dealing.Header.Dealer
	if dealer == 0 || dealer != protocol.FindIndex(s.GetDealers(), from) {
		return
	}
	state := &d.dealers[dealer-1]
	if state.receivedCount == maxDealingCount || state.isKnown(dealing) {
		return
	}
	state.receivedCount++
	state.received, d.unvalidated = dealing, append(d.unvalidated, dealing)
	if !d.arrived.Contains(dealer) {
		d.arrived.Add(dealer)
		state.arrivalTime = d.runner.config.Loop.Now()
		d.countDealing()
	}
	if d.dealingGrace.isStarted || d.isValidationDue() {
		d.evaluateRounds()
	}
}

// isKnown reports whether validating dealing would add nothing.
func (s *dealerState) isKnown(dealing *protocol.Dealing) bool {
	header := &dealing.Header
	return s.dealing != nil && s.header.HasSameContent(header) || s.received != nil &&
		s.received.Header.HasSameContent(header) && s.received.Header.Signature == header.Signature &&
		bytes.Equal(s.received.Body, dealing.Body)
}

// isValidationDue reports whether to validate before the first round ends. One batch takes less processor time than
// several, so a runner without idle cores does so only for a session that may abort, or whose wait is extended.
func (d *dispute) isValidationDue() bool {
	return d.hasIdleCores && len(d.unvalidated) >= dealingBatchSize || d.lastRetransmitTime > 0 ||
		d.isExtended && len(d.unvalidated) > 0 &&
			d.hasPassed(d.dealers[d.unvalidated[0].Header.Dealer-1].arrivalTime+extendedValidationDelay)
}

// collectDealings ends the first round once it holds t valid dealings, and has all or has waited for the others.
func (d *dispute) collectDealings() {
	s := d.session
	missing := s.GetAllIndices() &^ (d.arrived | d.ejectedDealers | d.unresponsiveDealers)
	if !d.dealingGrace.isStarted || missing != 0 &&
		(!d.hasExpiredFor(&d.dealingGrace, missing, s.GetDealer) || d.collectionEndTime == 0 && d.extendWait(missing)) {
		if d.isValidationDue() {
			d.validateDealings()
		}
		return
	}
	hasQuorum := d.held.Count() >= int(s.Threshold)
	if d.collectionEndTime == 0 || !hasQuorum && d.validationCount == 0 { // No further dealing delays the headers.
		d.collectionEndTime = cmp.Or(d.collectionEndTime, d.now)
		d.validateDealings()
	}
	if hasQuorum && d.validationCount == 0 {
		d.serveHeaders()
	}
}

func (d *dispute) validateDealings() {
	batchSize := dealingBatchSize
	if !d.hasIdleCores {
		batchSize = protocol.MaxCommitteeSize
	}
	for batch := range slices.Chunk(d.unvalidated, batchSize) {
		d.validateBatch(batch)
	}
	d.unvalidated = nil
}

func (d *dispute) validateBatch(batch []*protocol.Dealing) {
	var isAuthentic []bool
	var parsed []*protocol.ParsedDealing
	d.validationCount++
	d.offloadVerification(func() {
		isAuthentic, parsed = d.session.ValidateDealings(batch)
		for _, dealing := range parsed {
			if dealing != nil {
				dealing.RestoreHints()
			}
		}
	}, func() {
		d.validationCount--
		earlier := d.held
		for index, dealing := range batch {
			if isAuthentic[index] {
				d.recordDealing(dealing, parsed[index])
			}
		}
		if d.isFinished {
			d.reportUnchecked(d.held &^ earlier)
		}
	})
}

// recordDealing takes an authentic dealing, which is malformed if parsed is nil.
func (d *dispute) recordDealing(dealing *protocol.Dealing, parsed *protocol.ParsedDealing) {
	s, header := d.session, &dealing.Header
	switch state := &d.dealers[header.Dealer-1]; {
	case state.header != nil && !state.header.HasSameContent(header):
		d.convictDealer(s.NewEquivocationEvidence(*state.header, *header))
	case parsed == nil:
		state.header = header
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.convictDealer(s.NewDealingEvidence(dealing))
	case state.header == nil:
		state.header, state.dealing = header, parsed
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.held.Add(header.Dealer)
	}
}
