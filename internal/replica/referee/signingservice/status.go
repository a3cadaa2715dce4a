package signingservice

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// addMetrics gives each pending enrollment a series of its own, so that each causes a notification.
func (m *enrollmentMonitor) addMetrics(query *machine.MetricsQuery) {
	const name, help = "referee_pending_enrollment", "1 for each pending enrollment, by tenant and sequence."
	if !m.IsLeader(m.ReplicaIndex) {
		return
	}
	query.AddSample("referee_pending_spending_keys", "Tenants with a pending spending key.", uint64(len(m.pending)))
	query.AddSample(name, help, 0)
	for _, enrollment := range m.pending {
		query.AddLabeledSample(name, help, 1,
			map[string]string{"tenant": enrollment.ID.Tenant, "sequence": strconv.FormatUint(enrollment.ID.Sequence, 10)})
	}
}

func (m *enrollmentMonitor) addProblem(replica *status.Replica) {
	var tenants []string
	var startTime time.Time
	for _, enrollment := range m.pending {
		description := enrollment.ID.Tenant
		if start := enrollment.Pending.DelayStart.ToTime(); enrollment.Pending.DelayStart != 0 {
			end := start.Add(cmp.Or(m.Settings.EnrollmentDelay, protocol.DefaultEnrollmentDelay))
			description += fmt.Sprintf(" (takes effect at %s)", end.UTC().Format(time.RFC3339))
			startTime = status.GetEarlierTime(startTime, start)
		}
		tenants = append(tenants, description)
	}
	if len(tenants) > 0 {
		replica.AddRecordedProblem(startTime, status.Degraded,
			"each of these tenants should run `keyforge spending-key status`, and cancel a key that is not its own",
			"a new spending key is pending for %s", protocol.FormatNames(tenants))
	}
}
