package inventory

import (
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// pollInterval paces the restorer, which has no timer while the replica follows a leader and serves.
const pollInterval = 100 * time.Millisecond

// BackupSwitchRemedy applies if replicas run on a shorter ledger than a recovery names, because those do not rebuild.
const BackupSwitchRemedy = "to switch to another backup, stop all five replicas, restore it on one, and start the " +
	"other four with empty data directories; otherwise repeat `keyforge referee recover`"

// restorer collects the operators' retained records while the referee is stopped, a recovery is pending or a listing
// runs. Every replica does, because any can become the leader, and must accept the links of all operators.
type restorer struct {
	*Context
	// collection, listing and pending are nil while there is none.
	collection *collection
	listing    *listing
	pending    *pendingRecovery
	timer      eventloop.Timer
	// noticedTerms holds the restart term of each replica's latest valid RecoveryNotice since a recovery last ended.
	noticedTerms [protocol.RefereeCount]uint64
	// finishedTerm is the restart term of the recovery that ended last. No ledger records that before protocol version 4.
	finishedTerm uint64
}

// Start starts the machine of every replica.
func Start(c *Context) {
	r := &restorer{Context: c}
	machine.HandleEvent(c, r.startListing)
	machine.HandleEvent(c, func(event RecoveryAuthorized) {
		if record.GetRecovery(event.Authorization).RestartTerm >= r.findValidPendingTerm() {
			r.setPending(event.Authorization)
		}
	})
	machine.HandleEvent(c, func(machine.LeadershipChanged) { r.schedulePoll() })
	machine.HandleEvent(c, func(machine.Committed) { r.finishRecovery() })
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleReplica {
			r.sendNotice(peer.Key)
		}
	})
	machine.HandleEvent(c, r.addProblem)
	machine.HandleEvent(c, func(query *machine.ActionQuery) {
		if _, isRecovery := query.Action.(*record.RecoverReferee); isRecovery {
			query.Refusal = refusal.New(refusal.Rejected, "pass a recovery to `keyforge referee recover --proposal`")
		}
	})
	machine.HandleMessage(c, machine.RoleReplica, r.handleNotice)
	for _, role := range []machine.Role{machine.RoleOperator, machine.RoleReturnedOperator} {
		machine.HandleMessage(c, role, func(from machine.Peer, page *message.RetainedRecords) {
			if r.collection != nil {
				r.collection.addPage(from.Key, page)
			}
		})
		machine.HandleMessage(c, role, r.addInventory)
		machine.HandleMessage(c, role, r.proveOffsets)
		machine.HandleMessage(c, role, r.reportMissingKey)
	}
	r.schedulePoll()
}

// isStopped reports whether no replica serves, so that the ledger gains no key.
func (r *restorer) isStopped() bool { return r.pending != nil || r.IsQuorumRejoining() }

func (r *restorer) schedulePoll() {
	if r.timer == nil {
		r.timer = r.Schedule(pollInterval, func() {
			r.timer = nil
			r.advanceState()
		})
	}
}

func (r *restorer) advanceState() {
	if _, hasLeader := r.GetLeader(); !hasLeader || r.pending != nil || r.listing != nil {
		r.schedulePoll()
	}
	if !r.isStopped() && r.listing == nil {
		r.collection = nil
		return
	}
	r.updateCollection()
	r.finishListingIfComplete()
	r.startReinstatement()
	r.finishRecovery()
}

func (r *restorer) updateCollection() {
	view := r.GetView()
	if r.collection == nil || r.collection.authorityNumber != view.GetAuthorityAt(r.collection.startIndex).Number {
		startIndex := view.GetSize()
		if latest := view.GetLatestRecovery(); r.pending != nil {
			startIndex = r.pending.action.Size
		} else if latest.Index > 0 && !r.isStopped() {
			startIndex = latest.Size // A listing then shows the records that the ledger has rejected.
		}
		r.collection = newCollection(r.Context, startIndex)
	}
	forkIndex, err := r.collection.findForkIndex()
	if err != nil {
		r.ReportFailure(err)
	} else if forkIndex < r.collection.startIndex || !r.Authority.GetAuthority().Extends(r.collection.authority) {
		r.collection = r.collection.restartFrom(forkIndex)
	}
	r.requestErasedClosings()
	r.collection.sendRequests()
}

// setPending precedes every Raft message of the recovery, so no peer can lead or serve without knowing of it.
func (r *restorer) setPending(authorization *record.SignedAction) {
	r.pending = &pendingRecovery{authorization: authorization, action: record.GetRecovery(authorization)}
	r.collection = nil
	r.Publish(PendingRecoveryChanged{Authorization: authorization})
	for index, replica := range r.Genesis.Referees {
		if index != r.ReplicaIndex {
			r.sendNotice(replica.Key)
		}
	}
	r.updateCollection()
	r.schedulePoll()
}

func (r *restorer) sendNotice(replica signature.PublicKey) {
	if r.pending != nil && r.IsConnected(replica) {
		r.Send(replica, &message.RecoveryNotice{Authorization: wire.Encode(r.pending.authorization)})
	}
}

// handleNotice accepts an expired authorization from two replicas. A recovery can wait for operators beyond the expiry,
// but one replica must not stop the others with an authorization that was never used.
func (r *restorer) handleNotice(from machine.Peer, notice *message.RecoveryNotice) {
	authorization := new(record.SignedAction)
	if wire.Decode(notice.Authorization, authorization) != nil {
		return
	}
	action := record.GetRecovery(authorization)
	if action == nil || action.RestartTerm <= r.GetView().GetLatestRecovery().RestartTerm ||
		action.RestartTerm == r.finishedTerm || r.verifyAuthorization(authorization) != nil {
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
	return r.Authority.GetAuthority().VerifyAdministratorQuorum(signed.ComputeDigest(r.Genesis.ClusterID),
		signed.Approvals)
}

// finishRecovery lets the replica serve once its ledger records the recovery, or cannot ever record it.
func (r *restorer) finishRecovery() {
	if r.pending == nil {
		return
	}
	view, action := r.GetView(), r.pending.action
	_, hasLeader := r.GetLeader()
	if view.GetLatestRecovery().RestartTerm >= action.RestartTerm ||
		hasLeader && view.GetSize() >= action.Size && r.collection.isBeforeVersion4() && r.collection.isSettled(action) {
		r.pending, r.finishedTerm = nil, action.RestartTerm
		clear(r.noticedTerms[:])
		r.Publish(PendingRecoveryChanged{})
	}
}

func (r *restorer) addProblem(replica *status.Replica) {
	if r.pending == nil {
		return
	}
	if r.pending.rejection != nil {
		replica.AddProblem(status.Blocking, "the current administrators must repeat `keyforge referee recover`",
			"the ledger has rejected the recovery: %v", r.pending.rejection)
		return
	}
	if _, hasLeader := r.GetLeader(); hasLeader && r.GetView().GetSize() < r.pending.action.Size {
		replica.AddProblem(status.Blocking, BackupSwitchRemedy,
			"the recovery names %d ledger entries, but the replicas already run on %d", r.pending.action.Size,
			r.GetView().GetSize())
		return
	}
	tally, _ := r.collection.countResponses()
	replica.AddProblem(status.Blocking, "wait, and start or reconnect operators; if too few survive, repeat `keyforge "+
		"referee recover` with --accept-responses",
		"the recovery is reinstating lost records, and %d of %d operators have returned theirs; it needs %d",
		tally.responseCount, tally.expectedCount, tally.requiredCount)
}

// reportMissingKey lets holders export a lost key before the referee serves again.
func (r *restorer) reportMissingKey(from machine.Peer, query *message.ExportQuery) {
	if !r.isStopped() {
		return
	}
	view := r.GetView()
	r.ServeQuery(from.Key, func() (message.Message, error) {
		if view.GetCounters().Keys > 0 { // A replica with an empty disk cannot read tables.
			if _, err := view.FindVaultByPublicKey(query.PublicKey); !errors.Is(err, ledger.ErrNotFound) {
				return nil, err
			}
		}
		return &message.MissingKeyNotice{QueryID: query.QueryID}, nil
	})
}
