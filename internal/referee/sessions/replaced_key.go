package sessions

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// abortAfterReplicaChange aborts the open sessions if result replaces a replica's key. The old key may have approved
// their descriptors or verified their records, which members and the ledger now refuse. Their requests open new ones.
func (m *manager) abortAfterReplicaChange(result *ledger.Result) {
	view := m.GetView()
	if slices.Equal(view.GetAuthorityAt(result.Index).Referees, view.GetAuthorityAt(result.Index+1).Referees) {
		return
	}
	byOpenIndex := func(a, b *openSession) int { return cmp.Compare(a.OpenIndex, b.OpenIndex) }
	for _, s := range slices.SortedFunc(maps.Values(m.sessions), byOpenIndex) {
		m.abortSession(s, "a replica's key was replaced")
	}
}
