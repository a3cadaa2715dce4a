package apilink

import (
	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// FindDepositRefusal returns nil if the tenant with status can sign, and so can be given a deposit address.
func FindDepositRefusal(status *keyforgev1.GetSpendingKeyResponse) *refusal.Error {
	switch {
	case status.GetAwaitsLossAcceptance():
		return refusal.New(refusal.CreatesSuspended, "a disaster recovery has suspended tenant %s, so it cannot spend a "+
			"deposit yet; see `keyforge key reconcile`", status.GetTenant())
	case status.GetActiveKey() == "":
		return refusal.New(refusal.Rejected, "tenant %s has no active spending key, so it cannot spend a deposit yet; "+
			"see `keyforge spending-key status`", status.GetTenant())
	case status.GetSuspended():
		return refusal.New(refusal.Rejected, "the spending key of tenant %s is suspended, so it cannot spend a deposit "+
			"yet; see `keyforge spending-key status`", status.GetTenant())
	}
	return nil
}
