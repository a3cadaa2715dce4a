package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Acknowledgement is a member's statement that it holds a valid share from each accepted dealer.
// Leaving a dealer out is a missing-share complaint, which proves nothing. Signing several is never an offense.
type Acknowledgement struct {
	Member    Index
	Accepted  IndexSet
	Signature signature.Signature
	// Basis is not part of the encoding. A message carries it beside that.
	Basis AcknowledgementBasis
}

// Transcode implements wire.Value.
func (a *Acknowledgement) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Member)
	wire.Uint(c, &a.Accepted)
	c.Fixed(a.Signature[:])
}

// HeaderDigests maps each dealer, by member index - 1, to the digest of its header.
type HeaderDigests [MaxCommitteeSize]Digest

func (h *HeaderDigests) appendDigests(digests []byte, dealers IndexSet) []byte {
	for dealer := range dealers.All() {
		digests = append(digests, h[dealer-1][:]...)
	}
	return digests
}

// ComputeAcknowledgementDigest returns what member signs to accept the headers of the given dealers.
func (s *Session) ComputeAcknowledgementDigest(member Index, accepted IndexSet, headerDigests *HeaderDigests) Digest {
	var buffer [MaxCommitteeSize * len(Digest{})]byte
	return s.computeDigest("acknowledgement", member, encodeInteger(accepted),
		headerDigests.appendDigests(buffer[:0], accepted))
}

// DisputeRecord shows why each dealer of a disputed session is qualified.
type DisputeRecord struct {
	// Ejected lists the members that were ejected before the session closed, and need no share.
	Ejected IndexSet
	// ExcludedHeaders are the headers of dealers that did not qualify, in ascending index order.
	ExcludedHeaders []Header
	// Acknowledgements holds the latest one of each member that sent any, in ascending index order.
	Acknowledgements []Acknowledgement
	// Receipts holds one per qualified dealer that needed a justification, in ascending index order.
	Receipts []Receipt
	// RecoveryDataDigest is the digest of the RecoveryData. It is zero unless a receipt is that of a verifiable
	// encryption.
	RecoveryDataDigest Digest
}

// Transcode implements wire.Value.
func (r *DisputeRecord) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Ejected)
	wire.List(c, &r.ExcludedHeaders, MaxCommitteeSize)
	wire.List(c, &r.Acknowledgements, MaxCommitteeSize)
	wire.List(c, &r.Receipts, MaxCommitteeSize)
	c.Fixed(r.RecoveryDataDigest[:])
}

// GetRecipients returns the members for which a qualified dealer has justified.
func (r *DisputeRecord) GetRecipients() (recipients IndexSet) {
	for index := range r.Receipts {
		recipients |= r.Receipts[index].Recipients
	}
	return recipients
}

// GetEncryptionRecipients returns the members that may need the RecoveryData.
func (r *KeyRecord) GetEncryptionRecipients() (recipients IndexSet) {
	if r.Dispute == nil {
		return 0
	}
	for index := range r.Dispute.Receipts {
		// A stored record from before Version3 can have a malformed receipt, but no pad differences.
		if receipt := &r.Dispute.Receipts[index]; len(r.PadDifferences) == 0 || !receipt.UsesPads() {
			recipients |= receipt.Recipients
		}
	}
	return recipients
}

// FindSpareDealers returns the unqualified dealers that a runner may not have asked to justify: without
// Version.asksAllDealers, a busy one asked t of those that were no recipients. It needs the record of a new key.
func (r *KeyRecord) FindSpareDealers(descriptor *Descriptor) IndexSet {
	if descriptor.Version.asksAllDealers() || r.Dispute == nil || len(r.Dispute.Receipts) != int(descriptor.Threshold) {
		return 0
	}
	return collectDealers(r.Dispute.ExcludedHeaders) &^ (r.Dispute.GetRecipients() | r.Dispute.Ejected)
}

// verifyDisputedCertificate checks that every member that is not ejected has acknowledged each qualified
// dealing or is a recipient of its justification. The referee alone has checked the justifications' proofs.
func (s *Session) verifyDisputedCertificate(certificate *Certificate, dispute *DisputeRecord) error {
	var batch signature.Batch
	if err := s.prepareDisputedCertificate(certificate, dispute, &batch); err != nil {
		return err
	}
	var dealerErr error
	var areSignaturesValid bool
	parallel.RunAll(func() { areSignaturesValid = batch.Verify() }, func() { dealerErr = s.verifyDealers(certificate) })
	if dealerErr == nil && !areSignaturesValid {
		return errDisputeSignature
	}
	return dealerErr
}

var errDisputeSignature = errors.New("a header, an acknowledgement or a receipt has an invalid signature")

// prepareDisputedCertificate checks the indices and sizes, and adds the signatures to batch.
func (s *Session) prepareDisputedCertificate(
	certificate *Certificate, dispute *DisputeRecord, batch *signature.Batch,
) error {
	if err := errors.Join(s.ValidateTranscript(&certificate.Transcript),
		s.validateHeaderOrder(dispute.ExcludedHeaders)); err != nil {
		return err
	}
	qualified, excluded := certificate.GetQualified(), collectDealers(dispute.ExcludedHeaders)
	if len(certificate.Endorsements) > 0 || qualified&excluded != 0 || dispute.Ejected&^s.GetAllIndices() != 0 {
		return errors.New(
			"a disputed record has endorsements, a dealer that is both qualified and excluded, or an unknown ejected member")
	}
	if dispute.Ejected.Count() > s.GetFaultLimit() || !s.IsReshare() && qualified&dispute.Ejected != 0 {
		return fmt.Errorf("members %v are ejected, expected at most %d and no qualified dealer",
			dispute.Ejected.ListIndices(), s.GetFaultLimit())
	}
	var headerDigests HeaderDigests
	for _, header := range slices.Concat(certificate.Headers, dispute.ExcludedHeaders) {
		headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(&header)
		batch.Add(s.GetDealer(header.Dealer).SigningKey, headerDigests[header.Dealer-1], header.Signature)
	}
	var served [MaxCommitteeSize]IndexSet // By dealer: the members that can obtain a valid share from it.
	var previous Index
	for _, acknowledgement := range dispute.Acknowledgements {
		member := acknowledgement.Member
		if member <= previous || int(member) > len(s.Members) || acknowledgement.Accepted&^(qualified|excluded) != 0 {
			return fmt.Errorf("the acknowledgement of member %d is out of order or accepts an unknown header", member)
		}
		previous = member
		batch.Add(s.GetMember(member).SigningKey, s.ComputeAcknowledgementDigest(member, acknowledgement.Accepted,
			&headerDigests), acknowledgement.Signature)
		for dealer := range acknowledgement.Accepted.All() {
			served[dealer-1].Add(member)
		}
	}
	previous = 0
	for index := range dispute.Receipts {
		receipt := &dispute.Receipts[index]
		if receipt.Dealer <= previous || !qualified.Contains(receipt.Dealer) || s.validateReceipt(receipt) != nil {
			return fmt.Errorf("the receipt of dealer %d is out of order, malformed or not from a qualified dealer",
				receipt.Dealer)
		}
		previous = receipt.Dealer
		header := &certificate.Headers[qualified.CountBelow(receipt.Dealer)]
		batch.Add(s.GetDealer(receipt.Dealer).SigningKey, s.ComputeReceiptDigest(header, receipt), receipt.Signature)
		served[receipt.Dealer-1] |= receipt.Recipients
	}
	for dealer := range qualified.All() {
		if unserved := s.GetAllIndices() &^ (served[dealer-1] | dispute.Ejected); unserved != 0 {
			return fmt.Errorf("members %v neither acknowledged dealer %d nor are recipients of its justification",
				unserved.ListIndices(), dealer)
		}
	}
	return nil
}
