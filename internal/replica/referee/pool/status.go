package pool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// linkProblemDelay exceeds the time in which the ledger records an absence.
const linkProblemDelay = 10 * time.Second

func (p *monitor) addStatus(replica *status.Replica) {
	if offlineCount, domains := describeOfflineDomains(p.registry); offlineCount > 0 {
		replica.AddProblem(status.Notice, "ask their owners to run `keyforge operator status`. Nobody is ejected for this, "+
			"but their keys have fewer signers; `keyforge console` shows the margins",
			"%s offline, by failure domain: %s", protocol.FormatCount(offlineCount, "operator is", "operators are"),
			protocol.FormatNames(domains))
	}
	var names []string
	for _, operator := range p.registry.Operators {
		if operator.Status == state.StatusRetiring && operator.IsUnavailable() {
			names = append(names, operator.Name)
		}
	}
	if len(names) > 0 {
		replica.AddProblem(status.Notice, "ask their owners to keep them running until they are retired; their keys have "+
			"fewer signers", "%s offline: %s",
			protocol.FormatCount(len(names), "retiring operator is", "retiring operators are"), protocol.FormatNames(names))
	}
}

// addLinkProblem names the operators that the leader lacks and that the other replicas do not find absent. Faulty
// operators can choose that, so up to f of them are only a notice. With fewer than t others, the leader can complete no
// disputed session.
func (p *monitor) addLinkProblem(replica *status.Replica) {
	var names []string
	for _, operator := range p.registry.Operators {
		if state := p.operators[operator.ID]; operator.IsDrawable() && !operator.IsUnavailable() &&
			state.reachability == liveness.Offline && p.Now()-state.reachabilityTime >= linkProblemDelay {
			names = append(names, operator.Name)
		}
	}
	severity := status.Notice
	if p.reachableCount < int(p.Genesis.Threshold) {
		severity = status.Blocking
	} else if len(names) > int(p.Genesis.CommitteeSize-p.Genesis.Threshold) {
		severity = status.Degraded
	}
	if len(names) > 0 {
		replica.AddProblem(severity, "check the leader's firewall, or run `keyforge referee transfer-leader`; after a "+
			"restore, ask their owners to run `keyforge operator status`. `keyforge key check` does not count them",
			"%s not reach the leader: %s",
			protocol.FormatCount(len(names), "online operator does", "online operators do"), protocol.FormatNames(names))
	}
}

// describeOfflineDomains lists the failure domains that have offline operators, with the most first.
func describeOfflineDomains(registry *state.Registry) (offlineCount int, descriptions []string) {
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
