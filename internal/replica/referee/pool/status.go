package pool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func (p *monitor) addStatus(replica *status.Replica) {
	if offlineCount, domains := describeOfflineDomains(p.registry); offlineCount > 0 {
		replica.AddProblem(status.Notice, "ask their owners to run `keyforge operator status`. Nobody is ejected for this, "+
			"but their keys have fewer signers; `keyforge console` shows the margins",
			"%s offline, by failure domain: %s", protocol.FormatCount(offlineCount, "operator is", "operators are"),
			protocol.FormatNames(domains))
	}
}

// describeOfflineDomains lists the failure domains that have offline operators, with the most first.
func describeOfflineDomains(registry *ledger.Registry) (offlineCount int, descriptions []string) {
	sizeByDomain, offlineCountByDomain := make(map[string]int), make(map[string]int)
	for _, operator := range registry.Operators {
		if !operator.IsDrawable() {
			continue
		}
		sizeByDomain[operator.FailureDomain]++
		if operator.IsUnavailable() {
			offlineCountByDomain[operator.FailureDomain]++
			offlineCount++
		}
	}
	for _, domain := range slices.SortedFunc(maps.Keys(offlineCountByDomain), func(a, b string) int {
		return cmp.Or(cmp.Compare(offlineCountByDomain[b], offlineCountByDomain[a]), cmp.Compare(a, b))
	}) {
		descriptions = append(descriptions, fmt.Sprintf("%d of %d in %s", offlineCountByDomain[domain], sizeByDomain[domain],
			domain))
	}
	return offlineCount, descriptions
}
