package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// RevokeTenantKey permanently invalidates one key of a tenant, from protocol version 3. Unlike RevokeTenant,
// it keeps its meaning if the tenant's key is replaced between approval and submission.
type RevokeTenantKey struct {
	protocol.Party
}

// Describe implements Action.
func (r *RevokeTenantKey) Describe() string {
	return fmt.Sprintf("revoked tenant %s with key %s", r.Name, r.Key)
}

// GetRevokedTenant returns the name of the tenant whose certificate body revokes, or "".
func GetRevokedTenant(body Body) string {
	if signed, isAction := body.(*SignedAction); isAction {
		switch action := signed.Action.(type) {
		case *RevokeTenant:
			return action.Name
		case *RevokeTenantKey:
			return action.Name
		}
	}
	return ""
}
