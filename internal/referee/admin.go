package referee

import (
	"errors"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// SubmitAdminAction commits a *record.Admit or a *record.SignedAction, and passes its ledger index to
// done. A repeated submission succeeds; for an admission, its index is then 0.
func (n *Node) SubmitAdminAction(body record.Body, done func(index uint64, err error)) {
	l := n.leader
	if l == nil {
		done(0, apiserver.ErrNotLeader)
		return
	}
	signed, isAction := body.(*record.SignedAction)
	if _, isAdmission := body.(*record.Admit); !isAdmission && !isAction {
		done(0, newRefusal(keyforgev1.Reason_REASON_INVALID_ARGUMENT, 0, "a record of type %T is not an administrator action", body))
		return
	}
	if isAction {
		if action, isVersion := signed.Action.(*record.SetProtocolVersion); isVersion {
			if err := l.checkVersionSupport(action.Version); err != nil {
				done(0, err)
				return
			}
		}
	}
	l.checkAndPropose(l.newCommand(body), func(index uint64, err error) {
		if errors.Is(err, ledger.ErrAlreadyApplied) {
			if err = nil; isAction {
				// The effect may stem from another action, which leaves the index at 0.
				index, _ = n.getView().FindActionIndex(signed)
			}
		}
		done(index, convertError(err))
	})
}

// checkAndPropose is proposeCommand for input from outside the referee. The ledger's checks, which
// include signatures, run first and outside the loop.
func (l *leader) checkAndPropose(command *ledger.Command, done func(index uint64, err error)) {
	view := l.getView()
	var err error
	l.loop.Offload(func() { err = view.CheckCommand(command) }, func() {
		switch {
		case l.isEnded:
			done(0, replication.ErrNotLeader)
		case err != nil:
			done(0, err)
		default:
			l.proposeCommand(command, done)
		}
	})
}

// checkVersionSupport refuses to raise the protocol version while a reachable node lacks it.
func (l *leader) checkVersionSupport(version protocol.Version) error {
	if version <= l.getView().ProtocolVersion {
		return nil
	}
	if !l.pool.checkSettled() || l.pool.detector.IsInGrace() {
		return newRefusal(keyforgev1.Reason_REASON_IN_PROGRESS, unavailableRetryDelay, "the new leader is still collecting the nodes' protocol versions")
	}
	var outdated []string
	if l.settings.MaxVersion < version {
		outdated = append(outdated, l.genesis.Referees[l.id-1].Name)
	}
	for index, report := range l.replicaReports {
		if report != nil && report.LatestVersion < version {
			outdated = append(outdated, l.genesis.Referees[index].Name)
		}
	}
	for index, latest := range l.pool.coordinatorVersions {
		if latest != 0 && latest < version {
			outdated = append(outdated, l.genesis.Coordinators[index].Name)
		}
	}
	for _, operator := range l.pool.registry.Operators {
		if !operator.IsRemoved() && l.pool.isReachable(operator.ID) && l.pool.operators[operator.ID].latestVersion < version {
			outdated = append(outdated, operator.Name)
		}
	}
	if len(outdated) > 0 {
		return newRefusal(keyforgev1.Reason_REASON_REJECTED, 0, "protocol version %d is not supported by %s; upgrade or retire them first", version, statustext.FormatNames(outdated))
	}
	return nil
}
