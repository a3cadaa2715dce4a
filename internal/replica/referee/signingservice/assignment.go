package signingservice

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var replacementsMetric = machine.NewMetric("referee_signing_reassignments_total",
	"Signature requests that were assigned again because a coordinator stalled.")

// run is one assignment of a job. A stalled run continues beside its replacement, and the first result wins.
type run struct {
	id  message.RunID
	job *job
	*runInput
	task *scheduler.Task
}

// runInput describes a request under the current generation of its key.
type runInput struct {
	scheme       protocol.Scheme
	context      protocol.SigningContext
	members      []record.EpochID
	verifyResult resultVerifier
}

func loadRunInput(view Ledger, j *job) (*runInput, error) {
	var entry record.Record // A repeated request may have another expiry than its record.
	if err := wire.Decode(j.certified.Entry, &entry); err != nil {
		return nil, err
	}
	request := entry.Body.(*record.SpendingRequest)
	authorization, clusterID := &request.Authorization, view.GetGenesis().ClusterID
	vault, err := view.FindVaultByPublicKey(authorization.PublicKey)
	if err != nil {
		return nil, err
	}
	key, err := view.GetKey(vault.GetCurrentGeneration())
	if err != nil {
		return nil, err
	}
	input := &runInput{scheme: key.Session.Scheme, members: key.Session.Members, context: protocol.SigningContext{
		ClusterID: clusterID, SessionID: key.Session.ID, Curve: key.Session.Curve, Commitments: key.Record.Commitments,
		AuthorizationDigest: authorization.ComputeDigest(clusterID), Message: j.Message,
		Tweaks: slices.Concat(j.HiddenTweaks, authorization.Tweaks),
	}}
	if input.verifyResult, err = newResultVerifier(input.scheme, key.Record.PublicKey, &input.context); err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	return input, nil
}

// assignJob starts a run with the generation that is current now, so that a request survives a reshare.
func (d *dispatcher) assignJob(j *job) {
	view := d.GetView()
	var input *runInput
	var err error
	d.Offload(func() { input, err = loadRunInput(view, j) }, func() {
		if j.isFinished {
			return
		}
		if err == nil {
			err = d.startRun(j, input)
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
		if d.reachability.IsUnreachable(operator) {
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

// chooseSpares returns all members but a threshold of reachable ones. The random run ID spreads the work.
func (d *dispatcher) chooseSpares(members []record.EpochID, id message.RunID) protocol.IndexSet {
	spares, first := protocol.NewIndexRange(len(members)), int(binary.BigEndian.Uint16(id[:]))
	for count := 0; count < len(members) && len(members)-spares.Count() < int(d.Genesis.Threshold); count++ {
		offset := (first + count) % len(members)
		if !d.reachability.IsUnreachable(d.GetView().GetRegistry().Operators[members[offset].Operator]) {
			spares.Remove(protocol.Index(offset + 1))
		}
	}
	return spares
}

// chooseCoordinator prefers the result of findStickyCoordinator, and then one that j has not used.
func (d *dispatcher) chooseCoordinator(j *job) (coordinator int, found bool) {
	if coordinator, found = d.findStickyCoordinator(j); found {
		return coordinator, true
	}
	coordinator, found = j.queue.coordinators.ChooseWorker(func(candidate int) bool {
		return !slices.ContainsFunc(j.runs, func(r *run) bool { return r.task.Worker == candidate })
	})
	if !found {
		return j.queue.coordinators.ChooseWorker(func(int) bool { return true })
	}
	return coordinator, true
}

func (d *dispatcher) startRun(j *job, input *runInput) error {
	coordinator, found := d.chooseCoordinator(j)
	if !found {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"no coordinator is connected, and a signature needs one; start the coordinators")
	}
	r := &run{job: j, runInput: input}
	holders, err := d.listHolders(input.members)
	if err := cmp.Or(err, d.ReadRandom(r.id[:])); err != nil {
		return err
	}
	assignment := &message.SigningAssignment{Holders: holders, Coordinator: d.Genesis.Coordinators[coordinator].Key,
		Request: message.NonceRequest{RunID: r.id, Request: *j.certified, Salt: j.Salt, Context: input.context}}
	if input.scheme == protocol.SchemeECDSA {
		for _, member := range input.members {
			assignment.Committee = append(assignment.Committee, d.GetView().GetRegistry().Operators[member.Operator].SigningKey)
		}
	} else if d.IsBusy() && len(j.runs) == 0 {
		assignment.Spares = d.chooseSpares(input.members, r.id)
	}
	d.Send(assignment.Coordinator, assignment)
	r.task = j.queue.coordinators.StartTask(coordinator, len(j.runs), func() {
		d.RecordMetric(replacementsMetric, 1)
		d.assignJob(j)
	})
	j.runs, d.runs[r.id] = append(j.runs, r), r
	d.recordRun(r)
	return nil
}

func (d *dispatcher) handleResult(from machine.Peer, result *message.SigningResult) {
	r := d.runs[result.RunID]
	if r == nil {
		r = d.findLateRun(from.Index, result.RunID)
	}
	if r == nil || r.task.Worker != from.Index {
		return
	}
	delete(d.runs, r.id)
	duration, hasDuration := d.recordResult(r)
	var signed Signature
	var err error
	d.Offload(func() { signed, err = r.verifyResult(result) }, func() {
		if err != nil {
			d.Logger.Warn("a coordinator returned an invalid signature", "coordinator", d.Genesis.Coordinators[from.Index].Name,
				"error", err)
			r.job.queue.coordinators.SuspectWorker(from.Index)
			return
		}
		r.task.SampleAnswer()
		if hasDuration {
			d.lastDurations[from.Index] = duration
		}
		// After a timeout, the signature serves the request's repetition.
		index := r.job.certified.Index
		if !d.signatures.Contains(index) {
			d.RecordMetric(signaturesMetric, 1)
			d.signatures.Add(index, signed)
		}
		if j := d.signingJobs[index]; j != nil {
			d.finishJob(j, signed, nil)
		}
	})
}
