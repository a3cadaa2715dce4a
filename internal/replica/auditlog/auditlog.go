// Package auditlog describes the ledger records that say what a key was authorized to do, and by whom. The API, the
// SDK, the console and the ledger checker all derive their reports from it.
package auditlog

import (
	"bytes"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PageSpan bounds the work for one page of a listing. Every page but the last is full, or covers at least this many
// ledger indices.
const PageSpan = 1 << 15

// Kind says what an Event records.
type Kind string

// The kinds.
const (
	// KindSign authorizes one signature. The ledger does not record whether the holders produced it.
	KindSign Kind = "sign"
	// KindExport authorizes the holders to export their shares.
	KindExport Kind = "export"
	// KindEnrollment names a spending key, which takes effect at once unless the event is delayed.
	KindEnrollment Kind = "enrollment"
	// KindActivation ends the delay of the enrollment with the same sequence.
	KindActivation Kind = "activation"
	// KindCancellation discards the enrollment with the same sequence.
	KindCancellation Kind = "cancellation"
	// KindReplacement is a later link of the tenant's credential chain.
	KindReplacement Kind = "replacement"
	// KindClosing starts the delay after which a vault closes, and KindClosed ends it.
	KindClosing Kind = "closing"
	KindClosed  Kind = "closed"
	// KindReopening cancels a closing. It has no AuthorizedBy if the request expired or its certificate was revoked.
	KindReopening Kind = "reopening"
	// KindRedraw requests a whole new committee.
	KindRedraw Kind = "redraw"
	// KindRecovery is a disaster recovery with a loss, which may have lost events that preceded it.
	KindRecovery Kind = "recovery"
	// KindRestart is a disaster recovery without a loss. It cancels each running closing, which gets no KindReopening.
	KindRestart Kind = "restart"
)

// Tweak adds Value times the generator to a secp256k1 key.
type Tweak struct {
	Value   wire.Hex `json:"value"`
	IsXOnly bool     `json:"x_only"`
}

// Event describes one ledger record. The fields that its kind lacks are zero.
type Event struct {
	LedgerIndex uint64 `json:"ledger_index"`
	// Cursor is the SDK's AuditOptions.StartIndex that resumes after this event, also across a recovery.
	Cursor uint64 `json:"-"`
	// Time comes from the clock of the leader that proposed the record. LedgerIndex defines the order.
	Time   time.Time `json:"time"`
	Kind   Kind      `json:"kind"`
	Tenant string    `json:"tenant,omitempty"`
	// AuthorizedBy is the spending key, recovery key or certificate key that signed the record.
	AuthorizedBy wire.Hex `json:"authorized_by,omitempty"`

	// PublicKey is the vault's untweaked key.
	PublicKey     wire.Hex  `json:"public_key,omitempty"`
	RequestID     wire.Hex  `json:"request_id,omitempty"`
	MessageDigest wire.Hex  `json:"message_digest,omitempty"`
	Tweaks        []Tweak   `json:"tweaks,omitempty"`
	Expiry        time.Time `json:"expiry,omitzero"`
	// ApprovedBy lists the approvers that signed beside AuthorizedBy.
	ApprovedBy []wire.Hex `json:"approved_by,omitempty"`

	// Sequence is that of the enrollment, or of the link. With approvers it exceeds the precision of a JSON number.
	Sequence    uint64   `json:"sequence,omitempty,string"`
	SpendingKey wire.Hex `json:"spending_key,omitempty"`
	RecoveryKey wire.Hex `json:"recovery_key,omitempty"`
	// EndorsedBy is the key that signed beside a certificate: the earlier spending key of an enrollment, the recovery
	// key of a closing, or the spending key of a redraw.
	EndorsedBy wire.Hex `json:"endorsed_by,omitempty"`
	IsDelayed  bool     `json:"delayed,omitempty"`
	// ApprovalPolicy is that of the link, if it has one.
	ApprovalPolicy *ApprovalPolicy `json:"approval_policy,omitempty"`
}

// ApprovalPolicy is the JSON form of protocol.ApprovalPolicy.
type ApprovalPolicy struct {
	Quorum            uint32     `json:"quorum"`
	Approvers         []wire.Hex `json:"approvers"`
	RequiredApprovers []wire.Hex `json:"required_approvers"`
}

// DescribePolicy maps nil to nil.
func DescribePolicy(policy *protocol.ApprovalPolicy) *ApprovalPolicy {
	if policy == nil {
		return nil
	}
	convertKeys := func(keys []protocol.SpendingKey) []wire.Hex {
		converted := make([]wire.Hex, len(keys))
		for index, key := range keys {
			converted[index] = wire.Hex(key)
		}
		return converted
	}
	return &ApprovalPolicy{policy.Quorum, convertKeys(policy.Approvers), convertKeys(policy.RequiredApprovers)}
}

// String returns a phrase with all keys.
func (p *ApprovalPolicy) String() string {
	if p == nil {
		return "no approver"
	}
	quorum, required := fmt.Sprintf("%d of the approvers %s", p.Quorum, p.Approvers),
		fmt.Sprintf("all of the approvers %s", p.RequiredApprovers)
	switch {
	case len(p.RequiredApprovers) == 0:
		return quorum
	case len(p.Approvers) == 0:
		return required
	}
	return quorum + " and " + required
}

// NewEvent describes the record at index, or returns nil for a record of another kind. The result aliases body.
// The record of a vault change names no tenant, so the caller sets that.
func NewEvent(index uint64, recordTime record.Timestamp, body record.Body) *Event {
	var event *Event
	switch body := body.(type) {
	case *record.SpendingRequest:
		event = describeRequest(body)
	case *record.Enroll:
		event = &Event{Kind: KindEnrollment, Tenant: body.ID.Tenant, Sequence: body.ID.Sequence, IsDelayed: body.IsDelayed,
			AuthorizedBy: wire.Hex(body.Identity.Key), SpendingKey: wire.Hex(body.Credential.Key),
			RecoveryKey: wire.Hex(body.RecoveryKey)}
		if body.Predecessor != nil {
			event.EndorsedBy = wire.Hex(body.Predecessor.Key)
		}
	case *record.AdvanceEnrollment:
		if body.DelayStart != 0 {
			event = &Event{Kind: KindActivation, Tenant: body.ID.Tenant, Sequence: body.ID.Sequence}
		}
	case *record.CancelEnrollment:
		event = &Event{Kind: KindCancellation, Tenant: body.ID.Tenant, Sequence: body.ID.Sequence,
			AuthorizedBy: wire.Hex(body.Signature.Key)}
	case *record.ExtendChain:
		link := body.Chain.GetHighestLink()
		event = &Event{Kind: KindReplacement, Tenant: body.Chain.Root.Tenant, Sequence: link.Sequence,
			AuthorizedBy: wire.Hex(body.Chain.Root.RecoveryKey), SpendingKey: wire.Hex(link.SpendingKey),
			ApprovalPolicy: DescribePolicy(link.Policy)}
	case *record.RequestClosing:
		event = describeVaultRequest(KindClosing, body.PublicKey, body.TenantKey, body.Approval)
		if body.IsReopening {
			event.Kind = KindReopening
		}
	case *record.AdvanceClosing:
		if body.ClosesVault() {
			event = &Event{Kind: KindClosed, PublicKey: body.PublicKey}
		} else if body.ReopensVault() {
			event = &Event{Kind: KindReopening, PublicKey: body.PublicKey}
		}
	case *record.RequestRedraw:
		event = describeVaultRequest(KindRedraw, body.PublicKey, body.TenantKey, body.Approval)
	case *record.SignedAction:
		if record.GetLossyRecovery(body) != nil {
			event = &Event{Kind: KindRecovery}
		} else if record.GetRecovery(body) != nil {
			event = &Event{Kind: KindRestart}
		}
	}
	if event != nil {
		event.LedgerIndex, event.Time = index, recordTime.ToTime().UTC()
	}
	return event
}

func describeRequest(request *record.SpendingRequest) *Event {
	authorization := &request.Authorization
	event := &Event{Kind: KindExport, Tenant: request.Tenant, AuthorizedBy: wire.Hex(authorization.Signature.Key),
		PublicKey: authorization.PublicKey, RequestID: authorization.RequestID[:],
		Expiry: record.Timestamp(authorization.Expiry).ToTime().UTC()}
	if authorization.Purpose.IsSigning() {
		event.Kind, event.MessageDigest = KindSign, authorization.MessageDigest[:]
	}
	if request.Approvals != nil {
		for _, signed := range request.Approvals.Signatures {
			event.ApprovedBy = append(event.ApprovedBy, wire.Hex(signed.Key))
		}
	}
	for index := range authorization.Tweaks {
		tweak := &authorization.Tweaks[index]
		event.Tweaks = append(event.Tweaks, Tweak{tweak.Value[:], tweak.IsXOnly})
	}
	return event
}

func describeVaultRequest(
	kind Kind, publicKey []byte, tenantKey signature.PublicKey, approval *protocol.SpendingSignature,
) *Event {
	event := &Event{Kind: kind, PublicKey: publicKey, AuthorizedBy: tenantKey[:]}
	if approval != nil {
		event.EndorsedBy = wire.Hex(approval.Key)
	}
	return event
}

// IsVaultChange reports whether the event belongs to a closing or a redraw.
func (e *Event) IsVaultChange() bool {
	return e.Kind == KindClosing || e.Kind == KindClosed || e.Kind == KindReopening || e.Kind == KindRedraw
}

// IsAuthorization reports whether the event has KindSign or KindExport.
func (e *Event) IsAuthorization() bool { return e.Kind == KindSign || e.Kind == KindExport }

// MatchesMessage reports whether the event authorized a signature of message. salt is that of the signature.
func (e *Event) MatchesMessage(salt, message []byte) bool {
	const size = len(protocol.Digest{})
	return len(salt) == size && len(e.MessageDigest) == size &&
		protocol.MatchesMessageDigest(protocol.Digest(e.MessageDigest), protocol.Digest(salt), message)
}

// Describe returns a sentence without the ledger index and the time.
func (e *Event) Describe() string {
	switch e.Kind {
	case KindSign:
		return fmt.Sprintf("key %s of tenant %s authorized a signature by key %s, with request ID %s and message digest %s",
			e.AuthorizedBy, e.Tenant, e.PublicKey, e.RequestID, e.MessageDigest)
	case KindExport:
		return fmt.Sprintf("key %s of tenant %s authorized an export of the shares of key %s, with request ID %s",
			e.AuthorizedBy, e.Tenant, e.PublicKey, e.RequestID)
	case KindEnrollment:
		return e.describeEnrollment()
	case KindActivation:
		return fmt.Sprintf("the delay of enrollment %d of tenant %s ended", e.Sequence, e.Tenant)
	case KindCancellation:
		return fmt.Sprintf("key %s canceled enrollment %d of tenant %s", e.AuthorizedBy, e.Sequence, e.Tenant)
	case KindReplacement:
		text := fmt.Sprintf("recovery key %s of tenant %s named spending key %s", e.AuthorizedBy, e.Tenant, e.SpendingKey)
		if e.ApprovalPolicy != nil {
			text += fmt.Sprintf(", whose signatures need %s", e.ApprovalPolicy)
		}
		return text
	case KindClosing:
		return e.describeVaultRequest("the closing")
	case KindClosed:
		return fmt.Sprintf("the vault of key %s closed permanently", e.PublicKey)
	case KindReopening:
		if len(e.AuthorizedBy) == 0 {
			return fmt.Sprintf("the closing of key %s ended, because its request expired or its certificate was revoked",
				e.PublicKey)
		}
		return e.describeVaultRequest("the reopening")
	case KindRestart:
		return "a disaster recovery lost no record, and canceled every closing and enrollment whose delay was running"
	case KindRedraw:
		return e.describeVaultRequest("a new committee")
	default:
		return "the referee was restored from a backup, so authorizations from just before may be missing; the " +
			"holders' logs have them"
	}
}

func (e *Event) describeVaultRequest(subject string) string {
	text := fmt.Sprintf("certificate key %s requested %s of key %s", e.AuthorizedBy, subject, e.PublicKey)
	if len(e.EndorsedBy) > 0 {
		text += fmt.Sprintf(", with a signature by key %s", e.EndorsedBy)
	}
	return text
}

func (e *Event) describeEnrollment() string {
	text := fmt.Sprintf("certificate key %s of tenant %s enrolled spending key %s", e.AuthorizedBy, e.Tenant,
		e.SpendingKey)
	if len(e.RecoveryKey) > 0 {
		text += fmt.Sprintf(" and recovery key %s", e.RecoveryKey)
	}
	if len(e.EndorsedBy) > 0 {
		text += fmt.Sprintf(", with a signature by spending key %s", e.EndorsedBy)
	}
	if e.IsDelayed {
		text += fmt.Sprintf(", as delayed enrollment %d", e.Sequence)
	}
	return text
}

// Filter selects events. Every filter selects those of KindRecovery, so that no listing hides a loss.
type Filter struct {
	// PublicKey selects the authorizations of one key. If it is empty, Tenant selects them.
	PublicKey []byte
	Tenant    string
	// IncludesEnrollments adds the changes of Tenant's spending keys.
	IncludesEnrollments bool
	// IncludesVaultChanges adds the closings and redraws of the selected keys, and the events of KindRestart.
	IncludesVaultChanges bool
	// Since excludes events with an earlier time.
	Since time.Time
}

// MatchesEvent reports whether the filter selects event, which may be nil.
func (f *Filter) MatchesEvent(event *Event) bool {
	switch {
	case event == nil || event.Time.Before(f.Since):
		return false
	case event.Kind == KindRecovery:
		return true
	case event.Kind == KindRestart:
		return f.IncludesVaultChanges
	case event.IsVaultChange() && !f.IncludesVaultChanges:
		return false
	case !event.IsAuthorization() && !event.IsVaultChange():
		return f.IncludesEnrollments && event.Tenant == f.Tenant
	case len(f.PublicKey) > 0:
		return bytes.Equal(event.PublicKey, f.PublicKey)
	default:
		return event.Tenant == f.Tenant
	}
}
