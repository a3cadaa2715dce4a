package export

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// AuthorityChanges holds the cluster's authority changes at the time of an export, as encoded record.SignedActions.
type AuthorityChanges []Hex

// ListAuthorityChanges returns all changes of source.
func ListAuthorityChanges(source protocol.AuthoritySource) (changes AuthorityChanges) {
	for _, change := range source.GetAuthority().ListChanges(0) {
		changes = append(changes, change)
	}
	return changes
}
