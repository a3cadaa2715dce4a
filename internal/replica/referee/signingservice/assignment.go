package signingservice

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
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
	id      message.RunID
	job     *job
	session *protocol.SigningSession
	task    *scheduler.Task
}

// loadSigningSession returns the session and the members for the current generation of a request's key.
func loadSigningSession(view Ledger, j *job) (*protocol.SigningSession, []record.EpochID, error) {
	var entry record.Record // A repeated request may have another expiry than its record.
	if err := wire.Decode(j.certified.Entry, &entry); err != nil {
		return nil, nil, err
	}
	request := entry.Body.(*record.SpendingRequest)
	authorization, clusterID := &request.Authorization, view.GetGenesis().ClusterID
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
		AuthorizationDigest: authorization.ComputeDigest(clusterID), Message: j.Message,
		Tweaks: slices.Concat(j.HiddenTweaks, authorization.Tweaks),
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
	d.Offload(func() { session, members, err = loadSigningSession(view, j) }, func() {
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

// chooseCoordinator prefers one that j has not used.
func (d *dispatcher) chooseCoordinator(j *job) (coordinator int, found bool) {
	coordinator, found = d.coordinators.ChooseWorker(func(candidate int) bool {
		return !slices.ContainsFunc(j.runs, func(r *run) bool { return r.task.Worker == candidate })
	})
	if !found {
		return d.coordinators.ChooseWorker(func(int) bool { return true })
	}
	return coordinator, true
}

func (d *dispatcher) startRun(j *job, session *protocol.SigningSession, members []record.EpochID) error {
	coordinator, found := d.chooseCoordinator(j)
	if !found {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"no coordinator is connected, and a signature needs one; start the coordinators")
	}
	r := &run{job: j, session: session}
	holders, err := d.listHolders(members)
	if err := cmp.Or(err, d.ReadRandom(r.id[:])); err != nil {
		return err
	}
	d.Send(d.Genesis.Coordinators[coordinator].Key, &message.SigningAssignment{Holders: holders,
		Request: message.NonceRequest{RunID: r.id, Request: *j.certified, Salt: j.Salt, Context: *session.SigningContext}})
	r.task = d.coordinators.StartTask(coordinator, len(j.runs), func() {
		d.RecordMetric(replacementsMetric, 1)
		d.assignJob(j)
	})
	j.runs, d.runs[r.id] = append(j.runs, r), r
	return nil
}

func (d *dispatcher) handleResult(from machine.Peer, result *message.SigningResult) {
	r := d.runs[result.RunID]
	if r == nil || r.task.Worker != from.Index {
		return
	}
	delete(d.runs, r.id)
	signed, isValid := Signature{Value: result.Signature[:], PublicKey: r.session.Key.GetPublicKey()}, false
	d.Offload(func() {
		isValid = frost.VerifySignature(r.session.Group, signed.PublicKey, r.session.Message, signed.Value)
	}, func() {
		if !isValid {
			d.Logger.Warn("a coordinator returned an invalid signature", "coordinator", d.Genesis.Coordinators[from.Index].Name)
			d.coordinators.SuspectWorker(from.Index)
			return
		}
		r.task.SampleAnswer()
		if !r.job.isFinished {
			d.RecordMetric(signaturesMetric, 1)
			d.finishJob(r.job, signed, nil)
		}
	})
}
