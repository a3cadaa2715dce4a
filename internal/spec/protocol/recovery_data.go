package protocol

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RecoveryData holds the verifiable encryptions of a disputed session, summed over dealers where possible.
// A recipient needs it only if a qualified dealer gave it an invalid ordinary share.
type RecoveryData struct {
	Groups []RecoveryDataGroup
}

// RecoveryDataGroup is the sum of the justifications of Dealers, for Recipients.
// In a reshare each dealer has its own group, because Lagrange weights would make the chunks unbounded.
type RecoveryDataGroup struct {
	Dealers    IndexSet
	Recipients IndexSet
	// Points concatenates the randomizers, then each recipient's chunks.
	Points []byte
	// Ciphertexts concatenates, for each recipient, the sum of the dealers' ordinary encrypted shares.
	Ciphertexts []byte
}

// Transcode implements wire.Value.
func (g *RecoveryDataGroup) Transcode(c *wire.Codec) {
	wire.Uint(c, &g.Dealers)
	wire.Uint(c, &g.Recipients)
	c.Bytes(&g.Points, (MaxCommitteeSize+1)*pve.ChunkCount*maxPointSize)
	c.Bytes(&g.Ciphertexts, MaxCommitteeSize*group.ScalarSize)
}

// Transcode implements wire.Value.
func (r *RecoveryData) Transcode(c *wire.Codec) { wire.List(c, &r.Groups, MaxCommitteeSize) }

// ComputeDigest returns the value of DisputeRecord.RecoveryDataDigest.
func (r *RecoveryData) ComputeDigest() Digest { return ComputeDigest("recovery", wire.Encode(r)) }

// NewRecoveryData sums the verifiable encryptions among valid justifications, which must be in ascending dealer order,
// and returns nil if there is none. Recipients with the same set of justifying dealers share a group.
func (s *Session) NewRecoveryData(checks []*JustificationCheck) *RecoveryData {
	checks = slices.DeleteFunc(slices.Clone(checks),
		func(check *JustificationCheck) bool { return check.Ciphertext == nil })
	if len(checks) == 0 {
		return nil
	}
	recoveryData, receipts := new(RecoveryData), make([]Receipt, len(checks))
	for index, check := range checks {
		receipts[index] = check.Justification.Receipt
	}
	if s.IsReshare() {
		for _, receipt := range receipts {
			single := RecoveryDataGroup{Recipients: receipt.Recipients}
			single.Dealers.Add(receipt.Dealer)
			recoveryData.Groups = append(recoveryData.Groups, single)
		}
	} else {
		for recipient := range s.GetAllIndices().All() {
			recoveryData.addRecipient(recipient, receipts)
		}
	}
	for index := range recoveryData.Groups {
		s.sumJustifications(&recoveryData.Groups[index], checks)
	}
	return recoveryData
}

// FitsRecoveryDataLimit reports whether receipts and their recovery data take no more bytes than if t dealers had
// justified for the same f members. That keeps a key of 21 of 31 below 20 KB. It does not apply to a reshare.
// Signed pads need no recovery data, so all n dealers can use them. They never count as more than encryptions.
func (s *Session) FitsRecoveryDataLimit(receipts []Receipt) bool {
	threshold, faultLimit := int(s.Threshold), s.GetFaultLimit()
	limit := s.computeDisputeSize(threshold, threshold*faultLimit, 1, faultLimit)
	if s.computeEncryptionSize(receipts) <= limit {
		return true
	}
	var encryptions []Receipt
	padSize := (&DisputeRecord{Receipts: receipts}).GetPadRecipients().Count() * group.ScalarSize
	for _, receipt := range receipts {
		if receipt.UsesPads() {
			padSize += receiptOverhead + len(receipt.PadTags)
		} else {
			encryptions = append(encryptions, receipt)
		}
	}
	return padSize+s.computeEncryptionSize(encryptions) <= limit
}

// receiptOverhead and groupOverhead are the bytes of a Receipt and a RecoveryDataGroup beside their lists' elements.
const receiptOverhead, groupOverhead = 72, 14

func (s *Session) computeDisputeSize(receiptCount, tagCount, groupCount, recipientCount int) int {
	rowSize := pve.ChunkCount * s.getEncryptionScheme().KeyGroup.GetPointSize()
	return receiptCount*receiptOverhead + tagCount*PadTagSize + groupCount*(groupOverhead+rowSize) +
		recipientCount*(rowSize+group.ScalarSize)
}

// computeEncryptionSize returns the bytes of receipts and their recovery data, if all are of verifiable encryptions.
func (s *Session) computeEncryptionSize(receipts []Receipt) int {
	var recipients IndexSet
	tagCount := 0
	for _, receipt := range receipts {
		recipients |= receipt.Recipients
		tagCount += receipt.Recipients.Count()
	}
	var recoveryData RecoveryData
	for recipient := range recipients.All() {
		recoveryData.addRecipient(recipient, receipts)
	}
	return s.computeDisputeSize(len(receipts), tagCount, len(recoveryData.Groups), recipients.Count())
}

func (r *RecoveryData) addRecipient(recipient Index, receipts []Receipt) {
	var dealers IndexSet
	for _, receipt := range receipts {
		if receipt.Recipients.Contains(recipient) {
			dealers.Add(receipt.Dealer)
		}
	}
	if dealers == 0 {
		return
	}
	index := slices.IndexFunc(r.Groups, func(g RecoveryDataGroup) bool { return g.Dealers == dealers })
	if index < 0 {
		index = len(r.Groups)
		r.Groups = append(r.Groups, RecoveryDataGroup{Dealers: dealers})
	}
	r.Groups[index].Recipients.Add(recipient)
}

func (s *Session) sumJustifications(target *RecoveryDataGroup, checks []*JustificationCheck) {
	var rows [][]group.Point
	var dealings []*ParsedDealing
	for _, check := range checks {
		receipt := &check.Justification.Receipt
		if !target.Dealers.Contains(receipt.Dealer) {
			continue
		}
		row := slices.Clone(check.Ciphertext.Randomizers)
		for recipient := range target.Recipients.All() {
			row = append(row, check.Ciphertext.Chunks[receipt.Recipients.CountBelow(recipient)]...)
		}
		rows, dealings = append(rows, row), append(dealings, check.Dealing)
	}
	g := s.getEncryptionScheme().KeyGroup
	target.Points = group.AppendPoints(nil, group.CombineRows(g, slices.Repeat([]uint64{1}, len(rows)), rows))
	sums := dealerWeights(nil).combineCiphertexts(s, dealings)
	for recipient := range target.Recipients.All() {
		target.Ciphertexts = sums[recipient-1].Append(target.Ciphertexts)
	}
}

// RecoverShare returns the member's share when DeriveShare reports ErrShareNeedsRecoveryData.
// It can take about a minute, so callers run it in the background.
func (r *Receiver) RecoverShare(
	ctx context.Context, record *KeyRecord, recoveryData *RecoveryData,
) (group.Scalar, error) {
	s := r.Session
	if record.Dispute == nil || recoveryData == nil || recoveryData.ComputeDigest() != record.Dispute.RecoveryDataDigest {
		return nil, fmt.Errorf("the recovery data of session %s is missing or does not match the key record", s.SessionID)
	}
	share, err := r.decryptRecordedShare(record)
	if err == nil {
		err = r.substituteSignedPads(record, share)
	}
	if err != nil {
		return nil, err
	}
	var invalidDealers IndexSet
	for _, evidence := range r.listInvalidReceipts(record) {
		invalidDealers.Add(evidence.Header.Dealer)
	}
	qualified := record.GetQualified()
	weights := s.computeWeights(qualified)
	for index := range recoveryData.Groups {
		source := &recoveryData.Groups[index]
		if !source.Recipients.Contains(r.Index) || source.Dealers&invalidDealers == 0 {
			continue
		}
		correction, err := r.computeCorrection(ctx, source)
		if err != nil {
			return nil, fmt.Errorf("recover the share of session %s: %w", s.SessionID, err)
		}
		if weights != nil {
			correction.Multiply(correction, weights[qualified.CountBelow(Index(source.Dealers.ListIndices()[0]))])
		}
		share.Add(share, correction)
	}
	if err := r.checkShare(&record.Transcript, share); err != nil {
		return nil, err
	}
	return share, nil
}

// computeCorrection returns the verifiably encrypted sum of shares minus the ordinary one.
func (r *Receiver) computeCorrection(ctx context.Context, source *RecoveryDataGroup) (group.Scalar, error) {
	s := r.Session
	recipientCount, index := source.Recipients.Count(), source.Recipients.CountBelow(r.Index)
	if len(source.Ciphertexts) != recipientCount*group.ScalarSize || source.Dealers&^s.GetAllIndices() != 0 {
		return nil, errors.New("a recovery group has the wrong size or an unknown dealer")
	}
	scheme := s.getEncryptionScheme()
	points, err := pve.DecodeSum(scheme.KeyGroup, source.Points, (recipientCount+1)*pve.ChunkCount)
	if err != nil {
		return nil, err
	}
	ciphertext, err := s.Group.DecodeScalar(getElement(source.Ciphertexts, index, group.ScalarSize))
	if err != nil {
		return nil, err
	}
	chunks := points[(index+1)*pve.ChunkCount:][:pve.ChunkCount]
	correction, err := pve.Decrypt(ctx, scheme, r.keyring.scalars[s.getEncryptionCurve()], points[:pve.ChunkCount],
		chunks,
		source.Dealers.Count(), s.GetFaultLimit())
	if err != nil {
		return nil, err
	}
	correction.Subtract(correction, ciphertext)
	for dealer := range source.Dealers.All() {
		correction.Add(correction, r.pads[dealer-1])
	}
	return correction, nil
}
