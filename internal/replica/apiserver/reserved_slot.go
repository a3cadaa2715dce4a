package apiserver

import (
	"net/http"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// A thief with a tenant's certificate shares that tenant's quotas and memory, but none of its connections. So each
// connection has one slot outside those limits, for the calls that stop a leaked key.

const maxReservedRequestSize = 1 << 10

// acquireReservedSlot admits a request that the limits of key have refused, or returns nil. The call's messages must
// fit minCallMemory, so maxConnectionCount bounds the memory of all such calls.
func (s *server) acquireReservedSlot(request *http.Request, key quotaKey) (call *callMemory, release func()) {
	// The SDK reads the checkpoint with ListVerdicts.
	isEligible := acceptsRevokedTenant(request.URL.Path) ||
		request.URL.Path == keyforgev1.KeyforgeServiceListVerdictsProcedure
	isInUse := &request.Context().Value(connectionKey{}).(*connectionEntry).isReservedSlotInUse
	if !isEligible || request.ContentLength > maxReservedRequestSize || isInUse.Swap(true) {
		return nil, nil
	}
	request.Body = http.MaxBytesReader(nil, request.Body, maxReservedRequestSize)
	budget := newMemoryBudget(s.refusals, 0)
	budget.totalSize = budget.sharedLimit + guaranteeReserve - minCallMemory
	return &callMemory{reservation: &reservation{budget: budget, key: key}}, func() { isInUse.Store(false) }
}
