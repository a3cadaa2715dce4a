// Package liveness decides from heartbeats and link events which operators are reachable.
// It is deterministic: every method receives the time.
package liveness

import (
	"container/list"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// TickInterval is how often the owner of a Detector must call Tick.
	TickInterval = 50 * time.Millisecond
	// ElectionGrace is how long after an election an operator that has sent nothing is Unknown.
	ElectionGrace = 1500 * time.Millisecond
	// MinSilenceTimeout is the least silence after which an operator is Offline. It grows by as much as the interval of
	// its heartbeats exceeds message.HeartbeatInterval.
	MinSilenceTimeout = time.Second
	// MaxSilenceTimeout caps the silence that an operator with late heartbeats is allowed. It grows like the least one.
	MaxSilenceTimeout = 5 * time.Second

	// minExpediteSilence is the silence from which ExpediteHeartbeat has an effect.
	minExpediteSilence = time.Second
	// roundTripDecay is the fraction, inverted, that an operator's peak round trip loses per sample.
	roundTripDecay = 8
	// overdueMargin is how long before its silence timeout an operator is overdue.
	overdueMargin = 550 * time.Millisecond
	// poolLatenessFactor scales the mean lateness of all heartbeats to a bound on that of one.
	poolLatenessFactor = 8
	poolLatenessWeight = 128
	// peakLatenessDecay is the fraction, inverted, that an operator's peak lateness loses per heartbeat.
	peakLatenessDecay = 64
)

// State is what the leader knows about one operator.
type State uint8

// The states.
const (
	Unknown State = iota
	Online
	Offline
)

// Detector tracks the operators for one leader term.
//
// It measures silence on a clock that stops while the leader itself is not running, so a paused or
// starved leader marks no operator offline. The timeout grows with the mean lateness of all heartbeats, which
// reflects a starved machine, and with the operator's own recent peak, which prevents flapping.
type Detector struct {
	operators []operatorState // By ID.
	// recent lists the IDs of the operators that TakeLateOperators has not returned since their last heartbeat, the
	// latest heartbeat last.
	recent list.List
	// interval is the one at which operators send heartbeats.
	interval time.Duration
	lastTick time.Duration
	// clock is the running time up to lastTick.
	clock        time.Duration
	meanLateness time.Duration
}

type operatorState struct {
	// link is Online after a heartbeat, and Offline after the link has closed.
	link                        State
	lastHeartbeat               time.Duration // On Detector.clock.
	peakLateness, peakRoundTrip time.Duration
	// element is the operator's in Detector.recent, or nil.
	element *list.Element
}

// NewDetector returns a detector for a term that starts at now.
func NewDetector(now time.Duration) *Detector {
	return &Detector{lastTick: now, interval: message.HeartbeatInterval}
}

// SetPoolSize sets the message.LeaderAnnouncement.PoolSize that the operators receive.
func (d *Detector) SetPoolSize(poolSize uint32) {
	d.interval = message.ComputeHeartbeatInterval(poolSize)
}

// Tick advances the detector's clock by the time since the last call, but by at most two intervals.
func (d *Detector) Tick(now time.Duration) {
	d.clock += min(now-d.lastTick, 2*TickInterval)
	d.lastTick = now
}

func (d *Detector) getOperator(id protocol.OperatorID) *operatorState {
	if missingCount := int(id) + 1 - len(d.operators); missingCount > 0 {
		d.operators = append(d.operators, make([]operatorState, missingCount)...)
	}
	return &d.operators[id]
}

// RecordHeartbeat records a heartbeat of an operator.
func (d *Detector) RecordHeartbeat(id protocol.OperatorID) {
	operator := d.getOperator(id)
	gap := d.clock - operator.lastHeartbeat
	// A short gap is not sampled, so that a flood of heartbeats cannot shorten the timeout of others.
	if operator.link == Online && gap >= d.interval/2 && gap <= d.getMaxTimeout() {
		lateness := max(gap-d.interval-TickInterval, 0)
		d.meanLateness += (min(lateness, MinSilenceTimeout) - d.meanLateness) / poolLatenessWeight
		operator.peakLateness = max(lateness, operator.peakLateness-operator.peakLateness/peakLatenessDecay)
	}
	operator.link, operator.lastHeartbeat = Online, d.clock
	if operator.element == nil {
		operator.element = d.recent.PushBack(id)
	} else {
		d.recent.MoveToBack(operator.element)
	}
}

// RecordRoundTrip records how long an operator took to answer a request for a heartbeat.
func (d *Detector) RecordRoundTrip(id protocol.OperatorID, roundTrip time.Duration) {
	operator := d.getOperator(id)
	operator.peakRoundTrip = max(roundTrip, operator.peakRoundTrip-operator.peakRoundTrip/roundTripDecay)
}

// ExpediteHeartbeat makes a punctual operator's next heartbeat due after its round trip, if that is sooner. If it
// reports true, the caller must request that heartbeat, and treat the operator as one of TakeLateOperators.
func (d *Detector) ExpediteHeartbeat(id protocol.OperatorID) bool {
	operator := d.getOperator(id)
	assumedTime := d.clock + operator.peakRoundTrip - d.interval
	if !d.IsPunctual(id) || d.clock-operator.lastHeartbeat < minExpediteSilence || assumedTime >= operator.lastHeartbeat {
		return false
	}
	d.recent.Remove(operator.element)
	operator.element, operator.lastHeartbeat = nil, assumedTime
	return true
}

// TakeLateOperators returns each operator once whose silence since its last heartbeat could make it overdue. Its cost
// does not depend on the number of other operators.
func (d *Detector) TakeLateOperators() (ids []protocol.OperatorID) {
	for d.recent.Len() > 0 {
		id := d.recent.Front().Value.(protocol.OperatorID)
		operator := d.getOperator(id)
		if d.clock-operator.lastHeartbeat <= d.getMinTimeout()-overdueMargin {
			break
		}
		d.recent.Remove(operator.element)
		operator.element, ids = nil, append(ids, id)
	}
	return ids
}

// IsPunctual reports whether an operator is Online, and stays so until RecordDisconnect or TakeLateOperators names it.
func (d *Detector) IsPunctual(id protocol.OperatorID) bool {
	operator := d.getOperator(id)
	return operator.link == Online && operator.element != nil
}

// RecordDisconnect records that the last link of an operator has closed.
func (d *Detector) RecordDisconnect(id protocol.OperatorID) { d.getOperator(id).link = Offline }

// IsInGrace reports whether operators may still be Unknown.
func (d *Detector) IsInGrace() bool { return d.clock < ElectionGrace }

// GetState returns the state of an operator as of the last Tick.
func (d *Detector) GetState(id protocol.OperatorID) State {
	operator := d.getOperator(id)
	if operator.link == Unknown && !d.IsInGrace() || operator.link == Online &&
		d.clock-operator.lastHeartbeat > d.computeTimeout(operator) {
		return Offline
	}
	return operator.link
}

// IsOverdue reports whether an operator is Offline, or will be within overdueMargin unless it sends a heartbeat.
func (d *Detector) IsOverdue(id protocol.OperatorID) bool {
	operator := d.getOperator(id)
	return operator.link == Offline || operator.link == Unknown && d.clock >= ElectionGrace-overdueMargin ||
		operator.link == Online && d.clock-operator.lastHeartbeat > d.computeTimeout(operator)-overdueMargin
}

func (d *Detector) getMinTimeout() time.Duration {
	return MinSilenceTimeout + d.interval - message.HeartbeatInterval
}

func (d *Detector) getMaxTimeout() time.Duration {
	return MaxSilenceTimeout + d.interval - message.HeartbeatInterval
}

func (d *Detector) computeTimeout(operator *operatorState) time.Duration {
	return min(d.getMinTimeout()+max(poolLatenessFactor*d.meanLateness, operator.peakLateness), d.getMaxTimeout())
}
