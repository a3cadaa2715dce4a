package closing

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// listRequestsByTenant returns the encoded record.ClosingID of each pending closing, in no order.
func (m *monitor) listRequestsByTenant() map[string][]string {
	requests, registry := make(map[string][]string), m.GetView().GetRegistry()
	for _, closing := range m.pending {
		if tenant := registry.FindTenantByKey(closing.Request.TenantKey); tenant != nil {
			requests[tenant.Name] = append(requests[tenant.Name], string(wire.Encode(&closing.Request.ClosingID)))
		}
	}
	return requests
}

// addMetrics labels a tenant's series with a digest of its requests. So each further request causes a notification,
// although thousands of them share one series.
func (m *monitor) addMetrics(query *machine.MetricsQuery) {
	const name, help = "referee_tenant_closing_vaults", "Closing vaults, by tenant and digest of its requests."
	if !m.IsLeader(m.ReplicaIndex) {
		return
	}
	query.AddSample("referee_closing_vaults", "Vaults whose closing delay is running.", uint64(len(m.pending)))
	query.AddSample(name, help, 0)
	for tenant, requests := range m.listRequestsByTenant() {
		slices.Sort(requests)
		digest := protocol.ComputeDigest("closing-requests", []byte(strings.Join(requests, "")))
		query.AddLabeledSample(name, help, uint64(len(requests)),
			map[string]string{"tenant": tenant, "requests": digest.String()[:16]})
	}
}

func (m *monitor) addProblem(replica *status.Replica) {
	var startTime, closeTime time.Time
	registry := m.GetView().GetRegistry()
	replica.ClosingKeys, replica.ClosingStartTimes = make(map[string][]string), make(map[string]time.Time)
	for publicKey, closing := range m.pending {
		if tenant := registry.FindTenantByKey(closing.Request.TenantKey); tenant != nil {
			start, end := closing.EstimateDelay(m.Settings.ClosingDelay)
			startTime, closeTime = status.GetEarlierTime(startTime, start), status.GetEarlierTime(closeTime, end)
			replica.ClosingKeys[tenant.Name] = append(replica.ClosingKeys[tenant.Name], publicKey)
			replica.ClosingStartTimes[tenant.Name] = status.GetEarlierTime(replica.ClosingStartTimes[tenant.Name], start)
		}
	}
	if len(replica.ClosingKeys) > 0 {
		replica.AddRecordedProblem(startTime, status.Notice,
			"if a tenant did not ask for that, it runs `keyforge key reopen`, or administrators revoke its certificate",
			"%s of %s %s closing; the earliest deadline is %s", protocol.FormatCount(len(m.pending), "vault", "vaults"),
			protocol.FormatNames(slices.Sorted(maps.Keys(replica.ClosingKeys))),
			protocol.SelectForm(len(m.pending), "is", "are"),
			closeTime.UTC().Format(time.RFC3339))
	}
}
