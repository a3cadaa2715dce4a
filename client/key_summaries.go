package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// keySummaries holds each replica's vault IDs, ledger indices and states for one page of keys. They are read before the
// page, so an honest page includes an honest summary even while keys are created. See journal/two-replica-reads.md.
type keySummaries struct {
	received []*keyforgev1.ListKeysResponse
	pending  <-chan endpointResponse[keyforgev1.ListKeysResponse]
}

// readKeySummaries asks every endpoint once. It returns as soon as two replicas have responded, or else nil.
func (c *Client) readKeySummaries(ctx context.Context, afterVaultID string, pageSize uint32) *keySummaries {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	context.AfterFunc(ctx, cancel) // The other responses may still be needed after the return.
	s := &keySummaries{pending: callEndpointsForTwoResults(ctx, c,
		func(ctx context.Context, service serviceClient) (*keyforgev1.ListKeysResponse, error) {
			ctx, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set(apilink.SummaryHeader, "1")
			return service.ListKeys(ctx, &keyforgev1.ListKeysRequest{AfterVaultId: afterVaultID, PageSize: pageSize})
		})}
	refusalCount := 0
	for response := range s.pending {
		if response.err == nil {
			s.received = append(s.received, response.result)
		} else if response.isFinalRefusal() {
			refusalCount++
		}
		if len(s.received) == 2 {
			return s
		} else if refusalCount == 2 {
			break
		}
	}
	return nil
}

// confirmPage fails unless keys includes the summaries of two replicas.
func (s *keySummaries) confirmPage(keys []*Key, hasMore bool) error {
	confirmedCount := 0
	for _, summary := range s.received {
		if includesSummary(keys, hasMore, summary) {
			confirmedCount++
		}
	}
	for confirmedCount < 2 {
		response, isOpen := <-s.pending
		if !isOpen {
			return newVerificationError("no two replicas confirm a page of %d keys; it may omit a key or a reshare", len(keys))
		} else if response.err == nil {
			if s.received = append(s.received, response.result); includesSummary(keys, hasMore, response.result) {
				confirmedCount++
			}
		}
	}
	return nil
}

// confirmStates gives each key whose state differs in a summary the state on which two replicas agree now.
func (c *Client) confirmStates(ctx context.Context, keys []*Key, summaries *keySummaries) error {
	waiters := make(map[*Key]versionWaiter)
	for _, summary := range summaries.received {
		for _, listed := range summary.GetKeys() {
			if index, isFound := findListedKey(keys, listed); isFound && waiters[keys[index]] == nil &&
				keys[index].State != cmp.Or(listed.GetState(), StateOpen) {
				waiters[keys[index]] = c.startVersionRead(listed.GetVaultId(), keys[index].LedgerIndex)
			}
		}
	}
	for key, waitForVersion := range waiters {
		version, err := waitForVersion(ctx)
		if err != nil {
			return err
		}
		key.State = cmp.Or(version.state, key.State)
	}
	return nil
}

func findListedKey(keys []*Key, listed *keyforgev1.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(keys, listed.GetVaultId(), func(key *Key, vaultID string) int {
		return strings.Compare(key.VaultID, vaultID)
	})
}

// includesSummary reports whether summary covers the page's range of vault IDs, and has no key or later generation in
// that range which the page lacks.
func includesSummary(keys []*Key, hasMore bool, summary *keyforgev1.ListKeysResponse) bool {
	for _, listed := range summary.GetKeys() {
		index, isFound := findListedKey(keys, listed)
		switch {
		case index == len(keys):
			return hasMore
		case !isFound || keys[index].LedgerIndex < listed.GetLedgerIndex():
			return false
		case index == len(keys)-1 && hasMore:
			return true
		}
	}
	return !summary.GetHasMore()
}
