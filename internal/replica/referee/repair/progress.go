package repair

import (
	"maps"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A rate is the mean of rateWindow, from samples that are sampleInterval apart.
const (
	rateWindow     = time.Minute
	sampleInterval = 5 * time.Second
)

// progressMeter follows the number of keys that one repair has left.
type progressMeter struct {
	startTime                  time.Time
	totalCount, remainingCount uint64
	samples                    []progressSample
}

type progressSample struct {
	time          time.Duration
	finishedCount uint64
}

// setRemainingCount adds a rise of the count to the total.
func (m *progressMeter) setRemainingCount(count uint64, now time.Duration) {
	m.totalCount, m.remainingCount = m.totalCount+count-min(count, m.remainingCount), count
	if len(m.samples) == 0 || now-m.samples[len(m.samples)-1].time >= sampleInterval {
		m.samples = append(m.samples, progressSample{now, m.totalCount - count})
	}
	for now-m.samples[0].time > rateWindow {
		m.samples = m.samples[1:]
	}
}

func (m *progressMeter) describeRepair(operator string, now time.Duration, wallTime time.Time) status.Repair {
	repair := status.Repair{Operator: operator, StartTime: m.startTime, TotalCount: m.totalCount,
		RemainingCount: m.remainingCount}
	if first := m.samples[0]; now > first.time && m.totalCount-m.remainingCount > first.finishedCount {
		repair.KeysPerSecond = float64(m.totalCount-m.remainingCount-first.finishedCount) / (now - first.time).Seconds()
		repair.ExpectedEndTime = wallTime.Add(time.Duration(float64(m.remainingCount) / repair.KeysPerSecond * 1e9))
	}
	return repair
}

// progressTracker follows the keys of each operator that has left, and those below the margin.
type progressTracker struct {
	*Context
	margins    *marginScanner
	departures map[protocol.OperatorID]*progressMeter
	// belowMargin is nil while no key is known to be below the margin.
	belowMargin *progressMeter
}

func (t *progressTracker) updateMeters(machine.MaintenanceDue) {
	view, now := t.GetView(), t.Now()
	maps.DeleteFunc(t.departures, func(id protocol.OperatorID, _ *progressMeter) bool {
		return view.GetRegistry().Operators[id].CountKeys() == 0
	})
	for _, operator := range view.GetRegistry().Operators {
		if operator.Status == state.StatusActive || operator.CountKeys() == 0 {
			continue
		}
		if t.departures[operator.ID] == nil {
			t.departures[operator.ID] = t.newDepartureMeter(operator.ID)
		}
		t.departures[operator.ID].setRemainingCount(uint64(operator.CountKeys()), now)
	}
	switch report, isKnown, _ := t.margins.getReport(); {
	case report.BelowMargin.Count > 0:
		if t.belowMargin == nil {
			t.belowMargin = &progressMeter{startTime: t.WallClock()}
		}
		t.belowMargin.setRemainingCount(report.BelowMargin.Count, now)
	case isKnown:
		t.belowMargin = nil
	}
}

// newDepartureMeter starts at the ledger's count, so that the total outlasts the leader.
func (t *progressTracker) newDepartureMeter(operator protocol.OperatorID) *progressMeter {
	departure, err := t.GetView().GetDeparture(operator)
	if err != nil {
		t.ReportFailure(err)
	}
	if departure.LedgerIndex == 0 {
		return &progressMeter{startTime: t.WallClock()}
	}
	return &progressMeter{startTime: departure.Time.ToTime(), totalCount: departure.KeyCount,
		remainingCount: departure.KeyCount}
}

func (t *progressTracker) addStatus(replica *status.Replica) {
	t.updateMeters(machine.MaintenanceDue{})
	now, wallTime := t.Now(), t.WallClock()
	for _, operator := range t.GetView().GetRegistry().Operators {
		if meter := t.departures[operator.ID]; meter != nil {
			replica.Repairs = append(replica.Repairs, meter.describeRepair(operator.Name, now, wallTime))
		}
	}
	if t.belowMargin != nil {
		replica.Repairs = append(replica.Repairs, t.belowMargin.describeRepair("", now, wallTime))
	}
}
