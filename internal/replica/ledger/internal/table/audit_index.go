package table

import (
	"slices"
)

// The first byte of a scope.
const (
	ScopeKeyRequests byte = iota
	ScopeTenantRequests
	ScopeEnrollments
	ScopeRecoveries
	ScopeKeyChanges
	ScopeTenantChanges
	ScopeRestarts
	ScopeTenantKeys
)

// NewAuditPrefix returns the common prefix of the rows of a scope. name has fewer than 256 bytes.
func NewAuditPrefix(scope byte, name string) []byte {
	return slices.Clip(append(AuditIndex.NewKey([]byte{scope, byte(len(name))}), name...))
}
