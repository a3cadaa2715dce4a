// Package restorer is a running replica's part in a disaster recovery. It spreads the administrators' authorization to
// the other replicas, and commits it as the first record of the new term.
package restorer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// pollInterval paces the proposals of a pending recovery.
const pollInterval = 100 * time.Millisecond

// RestartRemedy applies if replicas run on a shorter ledger than a recovery names, because those do not rebuild.
const RestartRemedy = "stop all five replicas, and repeat the recovery from `keyforge referee fence`, with empty " +
	"data directories on those that you do not restore"

// RecoveryAuthorized reports the administrators' verified authorization of a recovery.
type RecoveryAuthorized struct{ Authorization *record.SignedAction }

// PendingRecoveryChanged reports the recovery that the ledger has yet to record, or nil. While there is one,
// the replica passes no read barrier and starts no leader's machine, also after a restart.
type PendingRecoveryChanged struct{ Authorization *record.SignedAction }

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetAuthority() *protocol.Authority
	GetLatestRecovery() state.Recovery
	GetRegistry() *state.Registry
	GetSize() uint64
}

// pendingRecovery is a recovery that the ledger does not record yet.
type pendingRecovery struct {
	authorization *record.SignedAction
	action        *record.RecoverLedger
	isProposing   bool
	// rejection is the ledger's, of the authorization.
	rejection error
}

type restorer struct {
	*machine.Scope
	machine.Reader[Ledger]
	authority *protocol.AuthorityTracker
	// pending is nil while there is none.
	pending *pendingRecovery
	// lastResort is the latest one whose record this process has applied, or nil.
	lastResort *record.SignedAction
	// noticedTerms holds the restart term of each replica's latest valid RecoveryNotice since a recovery last ended.
	noticedTerms [protocol.RefereeCount]uint64
	// backups holds each operator's latest message.BackupNotice, by its key, which a state transfer does not change.
	backups map[signature.PublicKey]message.BackupNotice
}

// Start starts the machine of every replica, because any can become the leader.
func Start(scope *machine.Scope, authority *protocol.AuthorityTracker) {
	r := &restorer{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		authority: authority, backups: make(map[signature.PublicKey]message.BackupNotice)}
	machine.HandleEvent(scope, func(event RecoveryAuthorized) {
		if record.GetRecovery(event.Authorization).RestartTerm >= r.findValidPendingTerm() {
			r.setPending(event.Authorization)
		}
	})
	machine.HandleEvent(scope, r.handleCommit)
	machine.HandleEvent(scope, func(peer machine.Connected) {
		switch peer.Role {
		case machine.RoleReplica:
			r.sendNotice(peer.Key)
		case machine.RoleOperator:
			r.sendFence(peer.Key)
		}
	})
	machine.HandleEvent(scope, r.addProblem)
	machine.HandleEvent(scope, func(replica *status.Replica) { replica.ReportedBackups = maps.Clone(r.backups) })
	machine.HandleEvent(scope, func(query *machine.ActionQuery) {
		switch query.Action.(type) {
		case *record.RecoverLedger, *record.RecoverReferee:
			query.Refusal = refusal.New(refusal.Rejected, "pass a recovery to `keyforge referee recover --proposal`")
		}
	})
	machine.HandleMessage(scope, machine.RoleReplica, r.handleNotice)
	machine.HandleMessage(scope, machine.RoleOperator, func(from machine.Peer, notice *message.BackupNotice) {
		r.backups[from.Key] = *notice
	})
}

// setPending precedes every Raft message of the recovery, so no peer can lead or serve without knowing of it.
func (r *restorer) setPending(authorization *record.SignedAction) {
	r.pending = &pendingRecovery{authorization: authorization, action: record.GetRecovery(authorization)}
	r.Publish(PendingRecoveryChanged{Authorization: authorization})
	for index, replica := range r.Genesis.Referees {
		if index != r.ReplicaIndex {
			r.sendNotice(replica.Key)
		}
	}
	r.schedulePoll(r.pending)
}

func (r *restorer) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if record.GetLossyRecovery(result.Command.Body) == nil {
			continue
		}
		r.lastResort = new(record.SignedAction) // A result aliases its Raft entry.
		if err := wire.Decode(wire.Encode(result.Command.Body.(*record.SignedAction)), r.lastResort); err != nil {
			panic(fmt.Sprintf("the record at ledger index %d does not decode: %v", result.Index, err))
		}
		for _, operator := range r.GetView().GetRegistry().Operators {
			r.sendFence(operator.SigningKey)
		}
		if r.pending != nil && r.isOvertaken(r.pending.action) {
			r.clearPending()
		}
	}
	r.finishRecovery()
}

// isOvertaken reports whether action is a last resort from the same ledger as the recorded one, as from a concurrent
// command. The ledger can no longer accept it.
func (r *restorer) isOvertaken(action *record.RecoverLedger) bool {
	if r.lastResort == nil || !action.AcceptsLoss {
		return false
	}
	recorded := record.GetRecovery(r.lastResort)
	return recorded.Size == action.Size && recorded.Root == action.Root
}

// sendFence stops the lost machines at an operator that no restore may have reached. A last resort is its own fence,
// but only once it is recorded: the fence of an overtaken one would stop the recorded term.
func (r *restorer) sendFence(operator signature.PublicKey) {
	if r.lastResort != nil && r.IsConnected(operator) {
		r.Send(operator, &message.FenceRequest{Fence: *r.lastResort})
	}
}

func (r *restorer) schedulePoll(recovery *pendingRecovery) {
	r.Schedule(pollInterval, func() {
		if r.finishRecovery(); r.pending == recovery {
			r.schedulePoll(recovery)
			r.proposeNext(recovery)
		}
	})
}

// proposeNext proposes the next authority change that the ledger lacks, on which the signatures of the recovery may
// depend, and then the recovery.
func (r *restorer) proposeNext(recovery *pendingRecovery) {
	view := r.GetView()
	if recovery.isProposing || recovery.rejection != nil || !r.IsLeader(r.ReplicaIndex) ||
		view.GetSize() < recovery.action.Size {
		return
	}
	missing, change := r.authority.GetAuthority().ListChanges(view.GetAuthority().Number), new(record.SignedAction)
	recovery.isProposing = true
	if len(missing) == 0 || wire.Decode(missing[0], change) != nil {
		r.proposeRecovery(recovery)
		return
	}
	r.ProposeCommand(r.NewCommand(change), func(_ uint64, err error) {
		if _, isRejection := errors.AsType[*state.Rejection](err); isRejection {
			r.proposeRecovery(recovery)
		} else {
			recovery.isProposing = false
		}
	})
}

func (r *restorer) proposeRecovery(recovery *pendingRecovery) {
	// The authorization was accepted before its expiry, and the rebuild may have taken longer.
	authorization := recovery.authorization
	proposed := record.Record{Time: min(record.NewTimestamp(r.WallClock()), authorization.Expiry), Body: authorization}
	r.ProposeCommand(&state.Command{Record: proposed}, func(_ uint64, err error) {
		recovery.isProposing = false
		if _, isRejection := errors.AsType[*state.Rejection](err); isRejection {
			recovery.rejection = err
		}
	})
}

func (r *restorer) sendNotice(replica signature.PublicKey) {
	if r.pending != nil && r.IsConnected(replica) {
		r.Send(replica, &message.RecoveryNotice{Authorization: wire.Encode(r.pending.authorization)})
	}
}

// handleNotice accepts an expired authorization from two replicas. A recovery can last beyond the expiry,
// but one replica must not stop the others with an authorization that was never used.
func (r *restorer) handleNotice(from machine.Peer, notice *message.RecoveryNotice) {
	authorization := new(record.SignedAction)
	if wire.Decode(notice.Authorization, authorization) != nil {
		return
	}
	action, isRecovery := authorization.Action.(*record.RecoverLedger)
	if !isRecovery || action.RestartTerm <= r.GetView().GetLatestRecovery().RestartTerm || r.isOvertaken(action) ||
		r.verifyAuthorization(authorization) != nil {
		return
	}
	r.noticedTerms[from.Index] = 0
	hasSecondSender := slices.Max(r.noticedTerms[:]) >= action.RestartTerm
	r.noticedTerms[from.Index] = action.RestartTerm
	if record.NewTimestamp(r.WallClock()) > authorization.Expiry && !hasSecondSender {
		return
	}
	if action.RestartTerm > r.findValidPendingTerm() {
		r.setPending(authorization)
	}
}

// findValidPendingTerm returns the restart term of the pending recovery if the current administrators signed it, or 0.
func (r *restorer) findValidPendingTerm() uint64 {
	if r.pending == nil || r.verifyAuthorization(r.pending.authorization) != nil {
		return 0
	}
	return r.pending.action.RestartTerm
}

func (r *restorer) verifyAuthorization(signed *record.SignedAction) error {
	return r.authority.GetAuthority().VerifyAdministratorQuorum(signed.ComputeDigest(r.Genesis.ClusterID),
		signed.Approvals)
}

func (r *restorer) finishRecovery() {
	if r.pending != nil && r.GetView().GetLatestRecovery().RestartTerm >= r.pending.action.RestartTerm {
		r.clearPending()
	}
}

func (r *restorer) clearPending() {
	r.pending = nil
	clear(r.noticedTerms[:])
	r.Publish(PendingRecoveryChanged{})
}

func (r *restorer) addProblem(replica *status.Replica) {
	_, hasLeader := r.GetLeader()
	switch size := r.GetView().GetSize(); {
	case r.pending == nil:
	case r.pending.rejection != nil:
		replica.AddProblem(status.Blocking, RestartRemedy, "the ledger has rejected the recovery: %v", r.pending.rejection)
	case hasLeader && size < r.pending.action.Size:
		replica.AddProblem(status.Blocking, RestartRemedy,
			"the recovery names %d ledger entries, but the replicas already run on %d", r.pending.action.Size, size)
	default:
		replica.AddProblem(status.Blocking, "wait; if a replica has restarted, repeat `keyforge referee recover`",
			"the ledger does not record the recovery of term %d yet", r.pending.action.RestartTerm)
	}
}
