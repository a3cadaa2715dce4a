package vectors_test

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The roles in every case.
const (
	dealer           protocol.Index    = 2
	member           protocol.Index    = 3
	uninvolvedMember protocol.Index    = 5
	memberSet        protocol.IndexSet = 1 << (member - 1)
	recipients                         = memberSet | 1<<(uninvolvedMember-1)
)

// caseBuilder adds the vectors of one session to a suite.
type caseBuilder struct {
	*protocoltest.Session
	suite  *suite
	prefix string
}

func (b *caseBuilder) newFile(evidence *protocol.Evidence, offense protocol.Offense) *export.EvidenceFile {
	culprit := b.GetDealer(dealer)
	if offense == protocol.OffenseFalseComplaint || offense == protocol.OffenseInvalidPad {
		culprit = b.GetMember(member)
	}
	return export.NewEvidenceFile(evidence, offense, b.suite.cluster.GetOperator(culprit).Credential.Admission)
}

// addAccepted adds evidence that convicts dealer or, of a false complaint or an invalid pad, member.
func (b *caseBuilder) addAccepted(name string, evidence *protocol.Evidence, offense protocol.Offense) {
	b.suite.addAccepted(b.prefix+name, b.newFile(evidence, offense))
}

// addRejected adds evidence that fails to convict the same operator. reason is part of the expected error.
func (b *caseBuilder) addRejected(name string, evidence *protocol.Evidence, offense protocol.Offense, reason string) {
	b.suite.addRejected(b.prefix+name, encodeFile(b.newFile(evidence, offense)), reason)
}

func (b *caseBuilder) getHonestDealing() *protocol.Dealing { return b.Dealings[dealer-1] }

func (b *caseBuilder) signAsMember(digest protocol.Digest) [64]byte {
	return b.suite.cluster.GetOperator(b.GetMember(member)).SigningKey.Sign(digest)
}

func (b *caseBuilder) newComplaintEvidence(dealing *protocol.Dealing) *protocol.Evidence {
	evidence := b.NewDealingEvidence(dealing)
	evidence.Complaint = b.Receivers[member-1].CreateComplaint(dealer, b.ComputeHeaderDigest(&dealing.Header))
	return evidence
}

func (b *caseBuilder) newReceipt(dealing *protocol.Dealing, recipients protocol.IndexSet) *protocol.Receipt {
	receipt := b.NewReceipt(protocoltest.Require(b.ParseDealing(dealing)), recipients)
	receipt.Signature = b.SignAsDealer(dealer, b.ComputeReceiptDigest(&dealing.Header, &receipt))
	return &receipt
}

func (b *caseBuilder) newReceiptEvidence(dealing *protocol.Dealing, receipt *protocol.Receipt) *protocol.Evidence {
	return &protocol.Evidence{Descriptor: *b.Descriptor, Header: dealing.Header, Receipt: receipt,
		Complaint: b.Receivers[member-1].CreateComplaint(dealer, b.ComputeReceiptDigest(&dealing.Header, receipt))}
}

// newJustificationEvidence lets the dealer sign the honest justification after modify has changed it.
func (b *caseBuilder) newJustificationEvidence(modify func(*protocol.Justification)) *protocol.Evidence {
	evidence, justification := b.NewDealingEvidence(b.getHonestDealing()), b.Justify(dealer, recipients)
	modify(justification)
	justification.Receipt.Signature = b.SignAsDealer(dealer, b.ComputeReceiptDigest(&evidence.Header,
		&justification.Receipt))
	justification.Signature = b.SignAsDealer(dealer, b.ComputeJustificationDigest(&evidence.Header, justification))
	evidence.Justification = justification
	return evidence
}

// addOffenses adds each form of evidence once, and each with honest messages in place of the cheat.
func (b *caseBuilder) addOffenses() {
	honest, corrupt := b.getHonestDealing(), b.CorruptShares(dealer, memberSet, 1)
	b.addAccepted("equivocation", b.NewEquivocationEvidence(honest.Header, corrupt.Header), protocol.OffenseEquivocation)
	b.addRejected("same-header-twice", b.NewEquivocationEvidence(honest.Header, honest.Header),
		protocol.OffenseEquivocation, "do not conflict")

	raised := b.SignDealing(dealer, honest.Header.Constant, slices.Concat(honest.Header.Constant, honest.Body))
	b.addAccepted("malformed-raised-threshold", b.NewDealingEvidence(raised), protocol.OffenseMalformedDealing)
	b.addRejected("well-formed-dealing", b.NewDealingEvidence(honest), protocol.OffenseMalformedDealing, "well formed")

	b.addAccepted("invalid-share", b.newComplaintEvidence(corrupt), protocol.OffenseInvalidShare)
	b.addRejected("valid-share-accuses-dealer", b.newComplaintEvidence(honest), protocol.OffenseInvalidShare,
		"does not convict operator")
	b.addAccepted("false-complaint", b.newComplaintEvidence(honest), protocol.OffenseFalseComplaint)
	b.addRejected("true-complaint-accuses-accuser", b.newComplaintEvidence(corrupt), protocol.OffenseFalseComplaint,
		"does not convict operator")

	b.addAccepted("invalid-share-receipt", b.newReceiptEvidence(corrupt, b.newReceipt(corrupt, recipients)),
		protocol.OffenseInvalidShare)
	b.addAccepted("false-complaint-receipt", b.newReceiptEvidence(honest, b.newReceipt(honest, recipients)),
		protocol.OffenseFalseComplaint)

	invalid := b.newJustificationEvidence(func(j *protocol.Justification) { j.Encryption[len(j.Encryption)-2] ^= 1 })
	b.addAccepted("invalid-justification", invalid, protocol.OffenseInvalidJustification)
	b.addRejected("valid-justification", b.newJustificationEvidence(func(*protocol.Justification) {}),
		protocol.OffenseInvalidJustification, "is valid")
}

// addOffenseVariants adds the other ways to commit each offense.
func (b *caseBuilder) addOffenseVariants() {
	honest, other := b.getHonestDealing(), b.Dealings[uninvolvedMember-1]
	constant, body, pointSize := honest.Header.Constant, honest.Body, b.Group.GetPointSize()
	for name, dealing := range map[string]*protocol.Dealing{
		"empty-body":     b.SignDealing(dealer, constant, nil),
		"rogue-key":      b.SignDealing(dealer, other.Header.Constant, body),
		"copied-dealing": b.SignDealing(dealer, other.Header.Constant, other.Body),
		"identity-commitment": b.SignDealing(dealer, constant, slices.Concat(b.Group.NewPoint().Append(nil),
			body[pointSize:])),
		"non-canonical-point": b.SignDealing(dealer, constant, slices.Concat(slices.Repeat([]byte{0xff}, pointSize),
			body[pointSize:])),
		"non-canonical-scalar": b.SignDealing(dealer, constant, slices.Concat(body[:len(body)-group.ScalarSize],
			slices.Repeat([]byte{0xff}, group.ScalarSize))),
	} {
		b.addAccepted("malformed-"+name, b.NewDealingEvidence(dealing), protocol.OffenseMalformedDealing)
	}
	for name, modify := range map[string]func(*protocol.Justification){
		"pad-tag":   func(j *protocol.Justification) { j.Receipt.PadTags[0] ^= 1 },
		"truncated": func(j *protocol.Justification) { j.Encryption = j.Encryption[:64] },
		"no-recipients": func(j *protocol.Justification) {
			j.Receipt.Recipients, j.Receipt.PadTags = 0, nil
		},
		"copied-encryption": func(j *protocol.Justification) {
			j.Encryption = b.Justify(uninvolvedMember, recipients).Encryption
		},
	} {
		b.addAccepted("invalid-justification-"+name, b.newJustificationEvidence(modify), protocol.OffenseInvalidJustification)
	}

	// A wrong shared secret yields a wrong pad, under which a valid share looks invalid.
	forged := b.newComplaintEvidence(honest)
	forged.Complaint.SharedSecret = b.GetMember(uninvolvedMember).ExchangeKey
	forged.Complaint.Signature = b.signAsMember(b.ComputeComplaintDigest(dealer, b.ComputeHeaderDigest(&honest.Header),
		forged.Complaint))
	b.addAccepted("false-complaint-wrong-secret", forged, protocol.OffenseFalseComplaint)
	b.addRejected("wrong-secret-accuses-dealer", forged, protocol.OffenseInvalidShare, "does not convict operator")
}

// addWrongConstant adds a reshare dealing that is valid except that it shares another secret.
func (b *caseBuilder) addWrongConstant() {
	secret := b.Group.NewScalar().SetUint64(7)
	constant, body := b.Group.NewPoint().MultiplyBase(secret).Append(nil), slices.Clone(b.getHonestDealing().Body)
	copy(body[(int(b.Threshold)-1)*b.Group.GetPointSize():], vss.ProvePossession(b.Group, b.ComputePossessionLabel(dealer),
		secret, constant))
	b.addAccepted("malformed-wrong-constant", b.NewDealingEvidence(b.SignDealing(dealer, constant, body)),
		protocol.OffenseMalformedDealing)
}

// addFramingAttempts recombines and alters authentic messages to accuse an honest operator.
// otherSession has the same committee.
func (b *caseBuilder) addFramingAttempts(otherSession *protocoltest.Session) {
	honest, corrupt := b.getHonestDealing(), b.CorruptShares(dealer, memberSet, 1)
	b.addRejected("headers-of-two-sessions", b.NewEquivocationEvidence(honest.Header,
		otherSession.Dealings[dealer-1].Header), protocol.OffenseEquivocation, "invalid signature")
	b.addRejected("headers-of-two-dealers", b.NewEquivocationEvidence(honest.Header,
		b.Dealings[uninvolvedMember-1].Header), protocol.OffenseEquivocation, "do not conflict")
	forgedHeader := corrupt.Header
	forgedHeader.Signature = b.signAsMember(b.ComputeHeaderDigest(&forgedHeader))
	b.addRejected("header-signed-by-accuser", b.NewEquivocationEvidence(honest.Header, forgedHeader),
		protocol.OffenseEquivocation, "invalid signature")

	b.addRejected("truncated-body", b.NewDealingEvidence(&protocol.Dealing{Header: honest.Header, Body: honest.Body[1:]}),
		protocol.OffenseMalformedDealing, "does not match its header")
	b.addRejected("omitted-body", b.NewDealingEvidence(&protocol.Dealing{Header: honest.Header}),
		protocol.OffenseMalformedDealing, "does not match its header")
	raised := b.NewDealingEvidence(honest)
	raised.Descriptor.Threshold++
	b.addRejected("descriptor-with-other-threshold", raised, protocol.OffenseMalformedDealing, "invalid signature")
	b.addRejected("substituted-body", b.newComplaintEvidence(&protocol.Dealing{Header: honest.Header, Body: corrupt.Body}),
		protocol.OffenseInvalidShare, "does not match its header")

	moved := b.NewDealingEvidence(honest)
	moved.Complaint = b.newComplaintEvidence(corrupt).Complaint
	b.addRejected("complaint-moved-to-valid-dealing", moved, protocol.OffenseFalseComplaint, "invalid signature")
	altered := b.newComplaintEvidence(corrupt)
	altered.Complaint.Proof[len(altered.Complaint.Proof)-2] ^= 1
	b.addRejected("altered-complaint-proof", altered, protocol.OffenseFalseComplaint, "invalid signature")

	validTags := b.newReceipt(honest, recipients)
	validTags.Signature = b.SignAsDealer(dealer, b.ComputeReceiptDigest(&corrupt.Header, validTags))
	movedToReceipt := &protocol.Evidence{Descriptor: *b.Descriptor, Header: corrupt.Header, Receipt: validTags,
		Complaint: moved.Complaint}
	b.addRejected("complaint-moved-to-receipt", movedToReceipt, protocol.OffenseFalseComplaint, "invalid signature")
	alteredTags := b.newReceipt(honest, recipients)
	alteredTags.PadTags[0] ^= 1
	b.addRejected("altered-pad-tag", b.newReceiptEvidence(honest, alteredTags), protocol.OffenseInvalidShare,
		"not signed by dealer")
	b.addRejected("accuser-not-a-recipient", b.newReceiptEvidence(honest, b.newReceipt(honest, recipients&^memberSet)),
		protocol.OffenseInvalidShare, "not a recipient")

	tampered := b.newJustificationEvidence(func(*protocol.Justification) {})
	tampered.Justification.Encryption[0] ^= 1
	b.addRejected("altered-justification", tampered, protocol.OffenseInvalidJustification, "invalid signature")
	tampered.Justification = otherSession.Justify(dealer, recipients)
	b.addRejected("justification-of-other-session", tampered, protocol.OffenseInvalidJustification, "not signed by dealer")

	mixed := b.newComplaintEvidence(corrupt)
	mixed.ConflictingHeader = &honest.Header
	b.addRejected("two-forms-at-once", mixed, protocol.OffenseEquivocation, "matches no offense")
}

// addFileErrors adds valid evidence in files whose other fields or syntax are wrong.
func (b *caseBuilder) addFileErrors() {
	corrupt := b.CorruptShares(dealer, memberSet, 1)
	evidence := b.newReceiptEvidence(corrupt, b.newReceipt(corrupt, recipients))
	honest := b.suite.cluster.GetOperator(b.GetMember(uninvolvedMember)).Credential.Admission
	for _, c := range []struct {
		name, reason string
		modify       func(*export.EvidenceFile)
	}{
		{"other-offense", "the evidence proves", func(f *export.EvidenceFile) {
			f.Offense = protocol.OffenseEquivocation.String()
		}},
		{"other-operator-name", "the admission names", func(f *export.EvidenceFile) { f.Operator = honest.Name }},
		{"other-session-id", "the descriptor has", func(f *export.EvidenceFile) { f.SessionID[0] ^= 1 }},
		{"other-admission", "does not convict operator", func(f *export.EvidenceFile) {
			f.Operator, f.Admission = honest.Name, honest
		}},
		{"renamed-admission", "invalid signature", func(f *export.EvidenceFile) {
			f.Operator, f.Admission.Name = honest.Name, honest.Name
		}},
		{"admission-below-quorum", "expected at least 2", func(f *export.EvidenceFile) {
			f.Admission.Approvals = f.Admission.Approvals[:1]
		}},
		{"admission-repeats-signer", "repeated", func(f *export.EvidenceFile) {
			f.Admission.Approvals = slices.Repeat(f.Admission.Approvals[:1], 2)
		}},
		{"descriptor-trailing-byte", "trailing", func(f *export.EvidenceFile) { f.Descriptor = append(f.Descriptor, 0) }},
		{"recipients-out-of-order", "ascending", func(f *export.EvidenceFile) { slices.Reverse(f.Receipt.Recipients) }},
		{"unknown-format", "field format", func(f *export.EvidenceFile) { f.Format = "keyforge-evidence/2" }},
	} {
		file := b.newFile(evidence, protocol.OffenseInvalidShare)
		c.modify(file)
		b.suite.addRejected("file-"+c.name, encodeFile(file), c.reason)
	}

	valid, descriptor := string(encodeFile(b.newFile(evidence, protocol.OffenseInvalidShare))),
		hex.EncodeToString(wire.Encode(b.Descriptor))
	for _, c := range []struct{ name, reason, original, replacement string }{
		{"unknown-field", "unknown", `"body": "",`, `"body": "", "note": "",`},
		{"duplicate-field", "twice", `"offense":`, `"operator": "` + honest.Name + `", "offense":`},
		{"missing-field", "missing", `"body": "",`, ``},
		{"null-field", "null", `"body": "",`, `"body": "", "justification": null,`},
		{"field-name-case", "unknown", `"offense":`, `"Offense":`},
		{"uppercase-hex", "canonical", descriptor, strings.ToUpper(descriptor)},
		{"fractional-integer", "invalid value", `"dealer": 2,`, `"dealer": 2.0,`},
		{"trailing-data", "follows", "\n}\n", "\n}\n{}\n"},
	} {
		b.suite.addRejected("file-"+c.name, []byte(strings.Replace(valid, c.original, c.replacement, 1)), c.reason)
	}

	foreign := *b.Descriptor
	foreign.ClusterID[0]++
	session := protocoltest.Require(protocol.NewSession(&foreign))
	headers := [2]protocol.Header{b.getHonestDealing().Header, corrupt.Header}
	for index := range headers {
		headers[index].Signature = b.SignAsDealer(dealer, session.ComputeHeaderDigest(&headers[index]))
	}
	b.suite.addRejected("file-other-cluster", encodeFile(b.newFile(session.NewEquivocationEvidence(headers[0], headers[1]),
		protocol.OffenseEquivocation)), "is from cluster")
}
