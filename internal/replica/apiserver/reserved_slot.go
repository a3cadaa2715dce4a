package apiserver

import (
	"net/http"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// A thief with a tenant's certificate shares that tenant's quotas and memory, but none of its connections. So each
// connection has one slot outside those limits, for the calls that stop a leaked key.

const (
	// maxReservedRequestSize fits minCallMemory, and holds a link with protocol.MaxApproverCount P-256 keys in JSON.
	maxReservedRequestSize = (minCallMemory - callOverhead) / messageCopyCount
	// maxForwardedSlotCount is the number of such calls that a follower admits for one tenant.
	maxForwardedSlotCount = maxConnectionCount + maxOtherCallCount
)

func acceptsReservedSlot(procedure string) bool {
	switch procedure {
	case keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure, keyforgev1.KeyforgeServiceGetVaultProcedure,
		keyforgev1.KeyforgeServiceCloseKeyProcedure,
		keyforgev1.KeyforgeServiceListVerdictsProcedure: // The SDK reads the checkpoint with it.
		return true
	}
	return acceptsRevokedTenant(procedure)
}

// acquireReservedSlot admits a request that the limits of key have refused, or returns nil. The call's messages must
// fit minCallMemory, so the number of slots bounds the memory of all such calls. forwarder names the replica that has
// forwarded the request, if any. Its callers share one connection, so it has a slot for each of theirs.
func (s *server) acquireReservedSlot(
	request *http.Request, key quotaKey, forwarder string,
) (call *callMemory, release func()) {
	if !acceptsReservedSlot(request.URL.Path) || request.ContentLength > maxReservedRequestSize {
		return nil, nil
	}
	if forwarder != "" {
		slotKey := quotaKey{forwarder, classOther}
		if s.quotas.acquireSlot(slotKey, maxForwardedSlotCount) != nil {
			return nil, nil
		}
		release = func() { s.quotas.releaseSlot(slotKey) }
	} else {
		isInUse := &request.Context().Value(connectionKey{}).(*connectionEntry).isReservedSlotInUse
		if isInUse.Swap(true) {
			return nil, nil
		}
		release = func() { isInUse.Store(false) }
	}
	request.Body = http.MaxBytesReader(nil, request.Body, maxReservedRequestSize)
	budget := newMemoryBudget(s.refusals, 0)
	budget.totalSize = budget.sharedLimit + guaranteeReserve - minCallMemory
	return &callMemory{reservation: &reservation{budget: budget, key: key}}, release
}
