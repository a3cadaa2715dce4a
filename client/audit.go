package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
	"math"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// AuditEvent describes an authorization, a change of a spending key or a vault, or a recovery. docs/signing.md lists
// its fields. MatchesMessage(salt, message) reports whether it authorized a signature of message.
type AuditEvent = auditlog.Event

// The values of AuditEvent.Kind.
const (
	// EventSign authorizes one signature. The ledger does not record whether the holders produced it.
	EventSign   = auditlog.KindSign
	EventExport = auditlog.KindExport
	// These need AuditOptions.IncludeEnrollments.
	EventEnrollment   = auditlog.KindEnrollment
	EventActivation   = auditlog.KindActivation
	EventCancellation = auditlog.KindCancellation
	EventReplacement  = auditlog.KindReplacement
	// These need AuditOptions.IncludeVaultChanges.
	EventClosing   = auditlog.KindClosing
	EventReopening = auditlog.KindReopening
	EventClosed    = auditlog.KindClosed
	EventRedraw    = auditlog.KindRedraw
	EventRestart   = auditlog.KindRestart
	// EventRecovery is a recovery with a loss, which may have lost the events just before it. Every listing has those.
	EventRecovery = auditlog.KindRecovery
)

// AuditOptions selects events. At most one of VaultID, PublicKey and Tenant is set; the default is the client's tenant.
// Another tenant, or its key, needs an auditor's or an administrator's certificate.
type AuditOptions struct {
	VaultID string
	// PublicKey may also be x-only, or a Taproot output key without scripts.
	PublicKey []byte
	Tenant    string
	// Since omits events with an earlier time, and StartIndex those with a lower ledger index. To resume, pass the
	// last event's Cursor. A plain index that a recovery has reused repeats the events since that recovery.
	Since      time.Time
	StartIndex uint64
	// IncludeEnrollments adds the changes of the tenant's spending keys.
	IncludeEnrollments bool
	// IncludeVaultChanges adds closings, reopenings and redraws.
	IncludeVaultChanges bool
	// OnProgress, if set, is called after each page. A page of a ledger that is not indexed yet may hold no event.
	OnProgress func()
}

// auditQuery selects one page.
type auditQuery struct {
	AuditOptions
	pageSize uint32
}

// auditPage is one replica's verified response. It can only omit events.
type auditPage struct {
	tenant, publicKey string
	events            []*AuditEvent
	// endIndex bounds the ledger indices for which the page claims to be complete.
	endIndex uint64
}

// ListAuditEvents iterates in ledger order over the signing and export authorizations, including all that were
// committed before the call. It verifies each against a certified checkpoint, and joins the listings of two endpoints,
// if there are two, so that one replica cannot hide an event. An error ends the iteration.
func (c *Client) ListAuditEvents(ctx context.Context, options AuditOptions) iter.Seq2[*AuditEvent, error] {
	return func(yield func(*AuditEvent, error) bool) {
		branch, err := c.readAgreedBranch(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		remaining := auditQuery{options, minKeyPageSize}
		for remaining.StartIndex = branch.FindStartIndex(options.StartIndex); remaining.StartIndex != math.MaxUint64; {
			startTime := time.Now()
			page, err := c.readAuditPage(ctx, &remaining)
			if err != nil {
				yield(nil, c.checkRefusal(ctx, err))
				return
			}
			remaining.pageSize = scalePageSize(remaining.pageSize, time.Since(startTime))
			for _, event := range page.events {
				event.Cursor = branch.NewCursor(event.LedgerIndex + 1)
				if !yield(event, nil) {
					return
				}
			}
			remaining.StartIndex = page.endIndex
			if options.OnProgress != nil {
				options.OnProgress()
			}
		}
	}
}

func (o auditQuery) requestPage(
	ctx context.Context, service serviceClient, pin *keyforgev1.Pin,
) (*keyforgev1.ListAuditEventsResponse, error) {
	request := &keyforgev1.ListAuditEventsRequest{VaultId: o.VaultID, PublicKey: hex.EncodeToString(o.PublicKey),
		Tenant: o.Tenant, IncludeEnrollments: o.IncludeEnrollments, StartIndex: o.StartIndex, PageSize: o.pageSize,
		IncludeVaultChanges: o.IncludeVaultChanges, Pin: pin}
	if !o.Since.IsZero() {
		request.Since = o.Since.UTC().Format(time.RFC3339Nano)
	}
	return service.ListAuditEvents(ctx, request)
}

func (o auditQuery) verifyPage(
	response *keyforgev1.ListAuditEventsResponse, checkpoint *validity.CertifiedCheckpoint,
) (*auditPage, error) {
	page := &auditPage{tenant: response.GetTenant(), publicKey: response.GetPublicKey(), endIndex: math.MaxUint64}
	if response.GetHasMore() {
		// A replica must not prolong the listing with short pages.
		page.endIndex = response.GetNextIndex()
		if page.endIndex > checkpoint.GetSize() ||
			len(response.GetEvents()) < int(o.pageSize) && page.endIndex < o.StartIndex+auditlog.PageSpan {
			return nil, newVerificationError("the page from ledger index %d cannot end at %d", o.StartIndex, page.endIndex)
		}
	}
	publicKey, err := hex.DecodeString(page.publicKey)
	if err != nil {
		return nil, newVerificationError("the listing's public key: %w", err)
	}
	minIndex := o.StartIndex
	filter := auditlog.Filter{PublicKey: publicKey, Tenant: page.tenant, IncludesEnrollments: o.IncludeEnrollments,
		IncludesVaultChanges: o.IncludeVaultChanges, Since: o.Since}
	for _, listed := range response.GetEvents() {
		index := listed.GetLedgerIndex()
		entry, err := verifyProvedEntry[record.Body](checkpoint, index, listed.GetProof())
		if err != nil {
			return nil, newVerificationError("the event at ledger index %d: %w", index, err)
		}
		event := auditlog.NewEvent(index, entry.GetTime(), entry.GetBody())
		if event != nil && event.IsVaultChange() {
			event.Tenant = page.tenant
		}
		if index < minIndex || index >= page.endIndex || !filter.MatchesEvent(event) {
			return nil, newVerificationError("the record at ledger index %d does not belong to the listing", index)
		}
		page.events, minIndex = append(page.events, event), index+1
	}
	return page, nil
}

// joinPages returns the events of a and b up to the lower of their ends, or nil if their subjects or their vault
// changes differ. The record of a vault change does not prove its tenant.
func joinPages(a, b *auditPage) *auditPage {
	if a.tenant != b.tenant || a.publicKey != b.publicKey {
		return nil
	}
	joined := &auditPage{events: slices.Concat(a.events, b.events), endIndex: min(a.endIndex, b.endIndex)}
	if !slices.Equal(a.listVaultChanges(joined.endIndex), b.listVaultChanges(joined.endIndex)) {
		return nil
	}
	slices.SortFunc(joined.events, func(a, b *AuditEvent) int { return cmp.Compare(a.LedgerIndex, b.LedgerIndex) })
	joined.events = slices.CompactFunc(joined.events,
		func(a, b *AuditEvent) bool { return a.LedgerIndex == b.LedgerIndex })
	joined.events = slices.DeleteFunc(joined.events, func(e *AuditEvent) bool { return e.LedgerIndex >= joined.endIndex })
	return joined
}

// listVaultChanges returns their ledger indices below endIndex.
func (p *auditPage) listVaultChanges(endIndex uint64) (indices []uint64) {
	for _, event := range p.events {
		if event.IsVaultChange() && event.LedgerIndex < endIndex {
			indices = append(indices, event.LedgerIndex)
		}
	}
	return indices
}

// readAuditPage lowers query.pageSize if a round times out: the responses of all endpoints may share a slow link.
func (c *Client) readAuditPage(ctx context.Context, query *auditQuery) (*auditPage, error) {
	findPage := func() *auditPage {
		startTime := time.Now()
		current := *query // The calls can outlast the round.
		page := findJoinedPage(ctx, c, current.requestPage,
			func(r *keyforgev1.ListAuditEventsResponse, _ uint64, checkpoint *validity.CertifiedCheckpoint) (*auditPage, error) {
				return current.verifyPage(r, checkpoint)
			}, joinPages)
		if page == nil && time.Since(startTime) >= confirmationTimeout {
			query.pageSize = minKeyPageSize
		}
		return page
	}
	return repeatUntilConfirmed(ctx, c, "audit events", findPage, func() (*auditPage, error) {
		return invokeCertified(ctx, c, choosePreferred,
			func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListAuditEventsResponse, error) {
				return query.requestPage(ctx, service, pin)
			}, query.verifyPage)
	})
}
