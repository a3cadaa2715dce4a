package worker

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/padsupply"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// padPoolRetention lets a worker that has lost message.DutyPads complete its orders.
const padPoolRetention = 5 * time.Second

// padDuty relays signed pads while the worker has a description of the pool.
type padDuty struct {
	*padsupply.Relay
	loop eventloop.Loop
	pool *padsupply.Pool
	// poolTimer drops pool.
	poolTimer eventloop.Timer
	reported  message.PadStatistics
}

func newPadDuty(n *Node) *padDuty {
	d := &padDuty{loop: n.options.Loop, pool: new(padsupply.Pool)}
	d.Relay = padsupply.New(padsupply.Config{Genesis: n.worker.config.Genesis, Loop: d.loop, Sender: n.sender,
		GetPool: func() *padsupply.Pool { return d.pool }, IsConnected: nodeHost{n}.IsConnected, RelayCount: 1})
	return d
}

func (d *padDuty) setPool(described *message.PadPool) {
	d.pool = padsupply.NewPool(described)
	d.retainPool()
}

func (d *padDuty) retainPool() {
	eventloop.StopTimer(d.poolTimer)
	d.poolTimer = d.loop.Schedule(padPoolRetention, func() { d.pool = new(padsupply.Pool) })
}

func (d *padDuty) handleState(previous, current *message.ReplicaState) {
	if current.ClosedSessionCount > previous.ClosedSessionCount {
		d.RecordSessions(current.ClosedSessionCount - previous.ClosedSessionCount)
	}
	if current.Duty == message.DutyPads {
		d.retainPool()
	}
}

func (d *padDuty) addToReport(report *message.WorkerReport) {
	total := d.GetStatistics()
	report.Pads = message.PadStatistics{RelayedPads: total.RelayedPads - d.reported.RelayedPads,
		RefusedOrders: total.RefusedOrders - d.reported.RefusedOrders}
	report.PadPoolRevision, d.reported = d.pool.Revision, total
}
