package export

import (
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Constants of the evidence file.
const (
	EvidenceFormat      = "keyforge-evidence/1"
	MaxEvidenceFileSize = 1 << 20
)

// EvidenceFile is a protocol.OffenseProof with the verdict that it supports and the culprit's admission.
type EvidenceFile struct {
	Format    string             `json:"format"`
	Offense   string             `json:"offense"`
	Operator  string             `json:"operator"`
	SessionID protocol.SessionID `json:"session_id"`
	Admission protocol.Admission `json:"admission"`
	Authority AuthorityChanges   `json:"authority,omitempty"`
	// Exactly one of the remaining fields is set.
	*DealingEvidence
	// SigningEvidence is an encoded protocol.SigningEvidence.
	SigningEvidence Hex `json:"signing_evidence,omitempty"`
	// ECDSAEvidence is an encoded protocol.ECDSAEvidence.
	ECDSAEvidence Hex `json:"ecdsa_evidence,omitempty"`
}

// DealingEvidence holds the fields of a protocol.Evidence.
type DealingEvidence struct {
	Descriptor        Hex            `json:"descriptor"`
	Header            header         `json:"header"`
	Body              Hex            `json:"body"`
	ConflictingHeader *header        `json:"conflicting_header,omitempty"`
	Complaint         *complaint     `json:"complaint,omitempty"`
	Receipt           *receipt       `json:"receipt,omitempty"`
	Justification     *justification `json:"justification,omitempty"`
	// PadComplaint is an encoded protocol.PadComplaint.
	PadComplaint Hex `json:"pad_complaint,omitempty"`
}

type header struct {
	Dealer     protocol.Index      `json:"dealer"`
	Constant   Hex                 `json:"constant"`
	BodyDigest protocol.Digest     `json:"body_digest"`
	Signature  signature.Signature `json:"signature"`
}

func newHeader(h *protocol.Header) *header {
	if h == nil {
		return nil
	}
	return &header{h.Dealer, h.Constant, h.BodyDigest, h.Signature}
}

func (h *header) toMessage() *protocol.Header {
	if h == nil {
		return nil
	}
	return &protocol.Header{Dealer: h.Dealer, Constant: h.Constant, BodyDigest: h.BodyDigest, Signature: h.Signature}
}

type complaint struct {
	Accuser      protocol.Index      `json:"accuser"`
	SharedSecret Hex                 `json:"shared_secret"`
	Proof        Hex                 `json:"proof"`
	Signature    signature.Signature `json:"signature"`
}

type receipt struct {
	Dealer     protocol.Index      `json:"dealer"`
	Recipients []int               `json:"recipients"`
	PadTags    Hex                 `json:"pad_tags"`
	Signature  signature.Signature `json:"signature"`
}

func newReceipt(r *protocol.Receipt) *receipt {
	if r == nil {
		return nil
	}
	return &receipt{r.Dealer, r.Recipients.ListIndices(), r.PadTags, r.Signature}
}

func (r *receipt) toMessage() (*protocol.Receipt, error) {
	message := &protocol.Receipt{Dealer: r.Dealer, PadTags: r.PadTags, Signature: r.Signature}
	previous := 0
	for _, recipient := range r.Recipients {
		if recipient <= previous || recipient > protocol.MaxCommitteeSize {
			return nil, fmt.Errorf("recipient %d is not in ascending order or not 1 to %d", recipient, protocol.MaxCommitteeSize)
		}
		message.Recipients.Add(protocol.Index(recipient))
		previous = recipient
	}
	return message, nil
}

type justification struct {
	Receipt    receipt             `json:"receipt"`
	Encryption Hex                 `json:"encryption"`
	Signature  signature.Signature `json:"signature"`
}

// NewEvidenceFile returns the file that charges the operator of admission with offense.
func NewEvidenceFile(
	proof protocol.OffenseProof, offense protocol.Offense, admission protocol.Admission,
) *EvidenceFile {
	file := &EvidenceFile{Format: EvidenceFormat, Offense: offense.String(), Operator: admission.Name,
		Admission: admission}
	_, file.SessionID = proof.GetSession()
	switch evidence := proof.(type) {
	case *protocol.Evidence:
		file.DealingEvidence = newDealingEvidence(evidence)
	case *protocol.SigningEvidence:
		file.SigningEvidence = wire.Encode(evidence)
	case *protocol.ECDSAEvidence:
		file.ECDSAEvidence = wire.Encode(evidence)
	}
	return file
}

func newDealingEvidence(evidence *protocol.Evidence) *DealingEvidence {
	file := &DealingEvidence{Descriptor: wire.Encode(&evidence.Descriptor), Header: *newHeader(&evidence.Header),
		Body: evidence.Body, ConflictingHeader: newHeader(evidence.ConflictingHeader), Receipt: newReceipt(evidence.Receipt)}
	if c := evidence.Complaint; c != nil {
		file.Complaint = &complaint{c.Accuser, c.SharedSecret, c.Proof, c.Signature}
	}
	if j := evidence.Justification; j != nil {
		file.Justification = &justification{*newReceipt(&j.Receipt), j.Encryption, j.Signature}
	}
	if evidence.PadComplaint != nil {
		file.PadComplaint = wire.Encode(evidence.PadComplaint)
	}
	return file
}

// DecodeEvidence returns the file's evidence, if it is within the limits of the canonical encoding.
func (f *EvidenceFile) DecodeEvidence() (protocol.OffenseProof, error) {
	switch [...]bool{f.DealingEvidence != nil, len(f.SigningEvidence) > 0, len(f.ECDSAEvidence) > 0} {
	case [...]bool{true, false, false}:
		return f.decodeDealingEvidence()
	case [...]bool{false, true, false}:
		evidence := new(protocol.SigningEvidence)
		return evidence, wire.Decode(f.SigningEvidence, evidence)
	case [...]bool{false, false, true}:
		evidence := new(protocol.ECDSAEvidence)
		return evidence, wire.Decode(f.ECDSAEvidence, evidence)
	}
	return nil, errors.New("the file must have exactly one of the fields descriptor, signing_evidence and ecdsa_evidence")
}

func (f *DealingEvidence) decodeDealingEvidence() (_ *protocol.Evidence, err error) {
	evidence := &protocol.Evidence{Header: *f.Header.toMessage(), Body: f.Body,
		ConflictingHeader: f.ConflictingHeader.toMessage()}
	if err := wire.Decode(f.Descriptor, &evidence.Descriptor); err != nil {
		return nil, err
	}
	if c := f.Complaint; c != nil {
		evidence.Complaint = &protocol.Complaint{Accuser: c.Accuser, SharedSecret: c.SharedSecret, Proof: c.Proof,
			Signature: c.Signature}
	}
	if f.Receipt != nil {
		if evidence.Receipt, err = f.Receipt.toMessage(); err != nil {
			return nil, err
		}
	}
	if j := f.Justification; j != nil {
		receipt, err := j.Receipt.toMessage()
		if err != nil {
			return nil, err
		}
		evidence.Justification = &protocol.Justification{Receipt: *receipt, Encryption: j.Encryption, Signature: j.Signature}
	}
	if f.PadComplaint != nil {
		evidence.PadComplaint = new(protocol.PadComplaint)
		if err := wire.Decode(f.PadComplaint, evidence.PadComplaint); err != nil {
			return nil, err
		}
	}
	return evidence, wire.Decode(wire.Encode(evidence), new(protocol.Evidence))
}

// ReadEvidence parses an evidence file.
func ReadEvidence(input io.Reader) (*EvidenceFile, error) {
	file := new(EvidenceFile)
	return file, readJSON(input, MaxEvidenceFileSize, EvidenceFormat, file)
}

// WriteEvidence writes the file of the verdict at ledgerIndex. It returns ledger.ErrNotFound if there is none.
func WriteEvidence(output io.Writer, view *ledger.View, ledgerIndex uint64) error {
	verdicts := view.Registry.ListVerdicts(ledgerIndex-1, 1)
	if len(verdicts) == 0 || verdicts[0].LedgerIndex != ledgerIndex {
		return fmt.Errorf("verdict at ledger index %d: %w", ledgerIndex, ledger.ErrNotFound)
	}
	evidence, err := view.GetEvidence(ledgerIndex)
	if err != nil {
		return err
	}
	file := NewEvidenceFile(evidence, verdicts[0].Offense, view.Registry.Operators[verdicts[0].Operator].Admission)
	file.Authority = ListAuthorityChanges(view)
	return WriteJSON(output, file)
}
