package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// A key's record has about 7 KB, so a page is read in two steps: two replicas agree on its cursors, and any one
// replica supplies the records.

const eventKeyCacheSize = 4096

// eventReader reads the pages of one iteration.
type eventReader struct {
	client   *Client
	cursor   uint64
	pageSize uint32
	// lastPageDuration is the time that the records of the previous page took.
	lastPageDuration time.Duration
	// publicKeys holds verified keys by vault ID.
	publicKeys *lru.Cache[string, Hex]
}

// eventPage has every event after the reader's cursor, up to nextCursor.
type eventPage struct {
	cursors    []uint64
	nextCursor uint64
	// ledgerSize is that of a certified checkpoint.
	ledgerSize uint64
	// events is nil until the records of cursors are verified.
	events []*Event
}

func newEventReader(c *Client, cursor uint64) *eventReader {
	publicKeys, _ := lru.New[string, Hex](eventKeyCacheSize) // Fails only for a size below 1.
	return &eventReader{client: c, cursor: cursor, pageSize: minKeyPageSize, publicKeys: publicKeys}
}

func getBranchID(cursor uint64) uint64 { return cursor - record.GetCursorIndex(cursor) }

func (r *eventReader) readPage(ctx context.Context, pollTimeout time.Duration) (*eventPage, error) {
	query := cursorQuery{r.cursor, r.pageSize, pollTimeout}
	pollContext := ctx
	if pollTimeout > 0 {
		pollContext = context.WithValue(ctx, longPollKey{}, true)
	}
	page, err := r.client.readCursors(pollContext, query)
	if err != nil || len(page.cursors) == 0 {
		return page, err
	}
	err = r.readFromFastSource(ctx, len(page.cursors), func(ctx context.Context, choose replicaChooser) (err error) {
		page.events, err = invokeCertified(ctx, r.client, choose,
			func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListEventsResponse, error) {
				return service.ListEvents(ctx,
					&keyforgev1.ListEventsRequest{After: query.after, PageSize: uint32(len(page.cursors)), Pin: pin})
			}, func(response *keyforgev1.ListEventsResponse, checkpoint *validity.CertifiedCheckpoint) ([]*Event, error) {
				return r.verifyEvents(ctx, page.cursors, response, checkpoint)
			})
		return err
	})
	r.pageSize = scalePageSize(r.pageSize, r.lastPageDuration)
	return page, err
}

func (r *eventReader) verifyEvents(
	ctx context.Context, cursors []uint64, response *keyforgev1.ListEventsResponse,
	checkpoint *validity.CertifiedCheckpoint,
) (events []*Event, _ error) {
	if count := len(response.GetEvents()); count != len(cursors) {
		return nil, newVerificationError("the page has %d events, and two replicas list %d", count, len(cursors))
	}
	for offset, listed := range response.GetEvents() {
		index := record.GetCursorIndex(cursors[offset])
		entry, err := verifyEventRecord(checkpoint, index, listed)
		if err != nil {
			return nil, newVerificationError("the event at ledger index %d: %w", index, err)
		}
		event, publicKey := auditlog.NewVaultEvent(index, entry.Time, entry.Body, listed.GetGeneration())
		if sessionID, isIssue := record.GetIssuedSessionID(entry.Body); isIssue {
			event.VaultID, err = listed.GetVaultId(), verifyIssueVault(sessionID, response.GetTenant(), listed)
		} else if event == nil {
			err = newVerificationError("its record is no event")
		} else if len(publicKey) > 0 {
			event.VaultID, err = listed.GetVaultId(), r.verifyKeyVault(ctx, entry.Body, publicKey, listed.GetVaultId())
		}
		if err != nil {
			return nil, fmt.Errorf("the event at ledger index %d: %w", index, err)
		}
		event.Cursor = cursors[offset]
		events = append(events, event)
	}
	return events, nil
}

// verifyEventRecord returns the certified record at index, or its stub from a certified prune list.
func verifyEventRecord(
	checkpoint *validity.CertifiedCheckpoint, index uint64, listed *keyforgev1.VaultEvent,
) (*record.Record, error) {
	if listed.GetListIndex() == 0 {
		entry, err := verifyProvedEntry[record.Body](checkpoint, index, listed.GetProof())
		if err != nil {
			return nil, err
		}
		return &record.Record{Time: entry.GetTime(), Body: entry.GetBody()}, nil
	}
	list, err := verifyProvedEntry[*record.PruneList](checkpoint, listed.GetListIndex(), listed.GetProof())
	if err != nil {
		return nil, err
	}
	stub := list.GetBody().FindStub(index)
	if stub == nil {
		return nil, fmt.Errorf("the prune list at ledger index %d does not name it", listed.GetListIndex())
	}
	return &record.Record{Time: stub.Time, Body: &record.PrunedEntry{Stub: *stub}}, nil
}

// verifyIssueVault checks the vault ID and the generation of listed, from which the session's ID derives.
func verifyIssueVault(sessionID protocol.SessionID, tenant string, listed *keyforgev1.VaultEvent) error {
	var salt protocol.Digest
	copy(salt[:], listed.GetVaultSalt())
	for _, hash := range []protocol.Digest{protocol.ComputeTenantVaultHash(salt, tenant, listed.GetVaultId()),
		protocol.ComputeVaultHash(salt, listed.GetVaultId())} {
		if sessionID == protocol.DeriveSessionID(hash, listed.GetGeneration(), listed.GetAttempt()) {
			return nil
		}
	}
	return newVerificationError("its key is not generation %d of vault %q", listed.GetGeneration(), listed.GetVaultId())
}

// verifyKeyVault checks that publicKey, which body names, is that of the vault with vaultID.
func (r *eventReader) verifyKeyVault(ctx context.Context, body record.Body, publicKey []byte, vaultID string) error {
	if request, isRequest := body.(*record.SpendingRequest); isRequest && request.Opening != nil {
		tenantSalt, err := r.client.getAgreedTenantSalt(ctx)
		if err != nil || request.Opening.Salt == protocol.DerivePinSalt(tenantSalt, vaultID) {
			return err
		}
	}
	verified, isCached := r.publicKeys.Get(vaultID)
	if !isCached {
		key, err := r.client.getKeyFrom(ctx, vaultID, chooseEventSource)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidArgument) {
			return newVerificationError("it names vault %q, which has no key", vaultID)
		} else if err != nil {
			return err
		}
		verified = key.PublicKey
		r.publicKeys.Add(vaultID, verified)
	}
	if !bytes.Equal(verified, publicKey) {
		return newVerificationError("its key %x is not that of vault %q", publicKey, vaultID)
	}
	return nil
}

// cursorQuery selects the cursors of one page.
type cursorQuery struct {
	after       uint64
	pageSize    uint32
	pollTimeout time.Duration
}

func (q cursorQuery) requestCursors(
	ctx context.Context, service serviceClient, pin *keyforgev1.Pin,
) (*keyforgev1.ListEventsResponse, error) {
	return service.ListEvents(ctx, &keyforgev1.ListEventsRequest{After: q.after, PageSize: q.pageSize,
		WaitMs: uint32(q.pollTimeout.Milliseconds()), Pin: pin, OnlyCursors: true})
}

// verifyCursors refuses a page that ends early without being full, with which a replica could stall the iteration.
func (q cursorQuery) verifyCursors(
	response *keyforgev1.ListEventsResponse, pinnedSize uint64, checkpoint *validity.CertifiedCheckpoint,
) (*eventPage, error) {
	page := &eventPage{nextCursor: response.GetNextCursor(), ledgerSize: checkpoint.GetSize()}
	previous := getBranchID(page.nextCursor) // After a recovery, the page can start anywhere.
	if getBranchID(q.after) == previous {
		previous = q.after
	}
	startCursor, endIndex := previous, record.GetCursorIndex(page.nextCursor)+1
	for _, event := range response.GetEvents() {
		if event.GetCursor() <= previous {
			return nil, newVerificationError("the listing has cursor %d after %d", event.GetCursor(), previous)
		}
		previous, page.cursors = event.GetCursor(), append(page.cursors, event.GetCursor())
	}
	isShort := len(page.cursors) < int(q.pageSize) && endIndex < pinnedSize &&
		page.nextCursor < startCursor+auditlog.PageSpan
	if page.nextCursor < previous || endIndex > page.ledgerSize || len(page.cursors) > int(q.pageSize) || isShort {
		return nil, newVerificationError("the page after cursor %d cannot end at %d", q.after, page.nextCursor)
	}
	return page, nil
}

// joinEventPages returns the common part of a and b, or nil if they differ there.
func joinEventPages(a, b *eventPage) *eventPage {
	joined := &eventPage{nextCursor: min(a.nextCursor, b.nextCursor), ledgerSize: max(a.ledgerSize, b.ledgerSize)}
	selectPrefix := func(page *eventPage) []uint64 {
		count, _ := slices.BinarySearch(page.cursors, joined.nextCursor+1)
		return page.cursors[:count]
	}
	if joined.cursors = selectPrefix(a); getBranchID(a.nextCursor) != getBranchID(b.nextCursor) ||
		!slices.Equal(joined.cursors, selectPrefix(b)) {
		return nil
	}
	return joined
}

// readCursors returns a page without events, on which two replicas agree.
func (c *Client) readCursors(ctx context.Context, query cursorQuery) (*eventPage, error) {
	findPage := func() *eventPage {
		return findJoinedPage(ctx, c, query.requestCursors, query.verifyCursors, joinEventPages)
	}
	return repeatUntilConfirmed(ctx, c, "events", findPage, func() (*eventPage, error) {
		return invokeCertified(ctx, c, choosePreferred,
			func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListEventsResponse, error) {
				return query.requestCursors(ctx, service, pin)
			}, func(response *keyforgev1.ListEventsResponse, checkpoint *validity.CertifiedCheckpoint) (*eventPage, error) {
				return query.verifyCursors(response, 0, checkpoint)
			})
	})
}
