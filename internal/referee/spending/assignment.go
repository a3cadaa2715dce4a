package spending

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/frost"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// A run stalls after stallFactor times the fastest coordinator's average duration, within these bounds.
	// Each further run of a request doubles that.
	minStallTimeout = 200 * time.Millisecond
	maxStallTimeout = 3 * time.Second
	stallFactor     = 4
	// initialStallTimeout applies until the first result of a term.
	initialStallTimeout = time.Second
	// suspicionDuration is how long a coordinator is avoided after an invalid result, or after a later run finished first.
	suspicionDuration = 10 * time.Second
)

var replacementsMetric = machine.NewMetric("referee_signing_reassignments_total",
	"Signature requests that were assigned again because a coordinator stalled.")

type coordinatorState struct {
	runCount        int
	averageDuration time.Duration
	suspectedUntil  time.Duration
}

// run is one assignment of a job. A stalled run continues beside its replacement, and the first result wins.
type run struct {
	id          message.RunID
	job         *job
	session     *protocol.SigningSession
	coordinator int
	startTime   time.Duration
}

// loadSigningSession returns the session and the members for the current generation of a request's key.
func loadSigningSession(view Ledger, request *SignRequest) (*protocol.SigningSession, []record.EpochID, error) {
	authorization, clusterID := &request.Record.Authorization, view.GetGenesis().ClusterID
	vault, err := view.FindVaultByPublicKey(authorization.PublicKey)
	if err != nil {
		return nil, nil, err
	}
	key, err := view.GetKey(vault.GetCurrentGeneration())
	if err != nil {
		return nil, nil, err
	}
	session, err := protocol.NewSigningSession(&protocol.SigningContext{
		ClusterID: clusterID, SessionID: key.Session.ID, Curve: key.Session.Curve, Commitments: key.Record.Commitments,
		AuthorizationDigest: authorization.ComputeDigest(clusterID), Tweaks: authorization.Tweaks, Message: request.Message,
	})
	if err != nil {
		return nil, nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	return session, key.Session.Members, nil
}

// assignJob starts a run with the generation that is current now, so that a request survives a reshare.
func (d *dispatcher) assignJob(j *job) {
	view := d.GetView()
	var session *protocol.SigningSession
	var members []record.EpochID
	var err error
	d.Offload(func() { session, members, err = loadSigningSession(view, j.SignRequest) }, func() {
		if j.isFinished {
			return
		}
		if err == nil {
			err = d.startRun(j, session, members)
		}
		if err != nil {
			d.finishJob(j, Signature{}, err)
		}
	})
}

// listHolders returns message.SigningAssignment.Holders, or a refusal if too few of them are reachable.
func (d *dispatcher) listHolders(members []record.EpochID) ([]signature.PublicKey, error) {
	holders := make([]signature.PublicKey, len(members))
	var unreachable []string
	for offset, member := range members {
		operator := d.GetView().GetRegistry().Operators[member.Operator]
		if !operator.IsRemoved() {
			holders[offset] = operator.SigningKey
		}
		if operator.IsRemoved() || d.reachability[operator.ID] == liveness.Offline {
			unreachable = append(unreachable, operator.Name)
		}
	}
	if count := len(members) - len(unreachable); count < int(d.Genesis.Threshold) {
		return nil, refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d holders of the key are reachable, a signature needs %d; unreachable or removed: %s", count,
			d.Genesis.Threshold, protocol.FormatNames(unreachable))
	}
	return holders, nil
}

// chooseCoordinator prefers, in this order, one that j has used less, one that is not suspected, and one with fewer
// runs. It returns -1 if none is connected.
func (d *dispatcher) chooseCoordinator(j *job) int {
	chosen := -1
	var chosenCost [3]int
	for index, state := range d.coordinators {
		cost := [3]int{2: state.runCount}
		for _, r := range j.runs {
			if r.coordinator == index {
				cost[0]++
			}
		}
		if state.suspectedUntil > d.Now() {
			cost[1] = 1
		}
		if d.IsConnected(d.Genesis.Coordinators[index].Key) && (chosen < 0 || slices.Compare(cost[:], chosenCost[:]) < 0) {
			chosen, chosenCost = index, cost
		}
	}
	return chosen
}

func (d *dispatcher) computeStallTimeout() time.Duration {
	if !slices.ContainsFunc(d.coordinators, func(state coordinatorState) bool { return state.averageDuration > 0 }) {
		return initialStallTimeout
	}
	timeout := maxStallTimeout
	for index, state := range d.coordinators {
		if d.IsConnected(d.Genesis.Coordinators[index].Key) && state.averageDuration > 0 && state.suspectedUntil <= d.Now() {
			timeout = min(timeout, stallFactor*state.averageDuration)
		}
	}
	return max(timeout, minStallTimeout)
}

func (d *dispatcher) startRun(j *job, session *protocol.SigningSession, members []record.EpochID) error {
	r := &run{job: j, session: session, coordinator: d.chooseCoordinator(j), startTime: d.Now()}
	if r.coordinator < 0 {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"no coordinator is connected, and a signature needs one; start the coordinators")
	}
	holders, err := d.listHolders(members)
	if err := cmp.Or(err, d.ReadRandom(r.id[:])); err != nil {
		return err
	}
	d.Send(d.Genesis.Coordinators[r.coordinator].Key, &message.SigningAssignment{Holders: holders,
		Request: message.NonceRequest{RunID: r.id, Request: *j.certified, Salt: j.Salt, Context: *session.SigningContext}})
	j.stallTimer = d.Schedule(d.computeStallTimeout()<<len(j.runs), func() {
		d.RecordMetric(replacementsMetric, 1)
		d.assignJob(j)
	})
	j.runs, d.runs[r.id] = append(j.runs, r), r
	d.coordinators[r.coordinator].runCount++
	return nil
}

func (d *dispatcher) removeRun(r *run) {
	if d.runs[r.id] != nil {
		delete(d.runs, r.id)
		d.coordinators[r.coordinator].runCount--
	}
}

func (d *dispatcher) handleResult(from machine.Peer, result *message.SigningResult) {
	r := d.runs[result.RunID]
	if r == nil || r.coordinator != from.Index {
		return
	}
	d.removeRun(r)
	signed, isValid := Signature{result.Signature[:], r.session.Key.GetPublicKey()}, false
	d.Offload(func() {
		isValid = frost.VerifySignature(r.session.Group, signed.PublicKey, r.session.Message, signed.Value)
	}, func() {
		state := &d.coordinators[r.coordinator]
		if !isValid {
			d.Logger.Warn("a coordinator returned an invalid signature", "coordinator", d.Genesis.Coordinators[from.Index].Name)
			state.suspectedUntil = d.Now() + suspicionDuration
			return
		}
		duration := d.Now() - r.startTime
		state.averageDuration = (7*cmp.Or(state.averageDuration, duration) + duration) / 8
		for _, other := range r.job.runs {
			if other.startTime < r.startTime && other.coordinator != r.coordinator {
				d.coordinators[other.coordinator].suspectedUntil = d.Now() + suspicionDuration
			}
		}
		if !r.job.isFinished {
			d.RecordMetric(signaturesMetric, 1)
			d.finishJob(r.job, signed, nil)
		}
	})
}
