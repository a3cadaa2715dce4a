package inventory

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// pendingRecovery is a lossy recovery that the ledger does not record yet.
type pendingRecovery struct {
	authorization *record.SignedAction
	action        *record.RecoverReferee
	// isProposing is set while this replica runs a reinstatement.
	isProposing bool
	// rejection is the ledger's, of the authorization.
	rejection error
}

// reinstatement proposes the returned records one at a time, and then the recovery. An action keeps its original time,
// so it applies although it has expired since. The ledger rejects those that it holds, so any leader can start over.
type reinstatement struct {
	*restorer
	recovery *pendingRecovery
	// origin yielded the queue. The restorer can replace its own collection meanwhile.
	origin *collection
	// authority verified the queue. If the replica drops it, the queue may lack records that other keys have certified.
	authority *protocol.Authority
	// queue holds the records that this pass has yet to propose, and rejected those for the next pass.
	queue, rejected []*returnedRecord
	hasProgress     bool
	// currentIndices is the result of findCurrentIndices, which is nil without an earlier recovery.
	currentIndices map[protocol.Digest]uint64
}

func (r *restorer) startReinstatement() {
	recovery := r.pending
	if recovery == nil || recovery.isProposing || recovery.rejection != nil || !r.IsLeader(r.ReplicaIndex) ||
		r.GetView().GetSize() < recovery.action.Size || !r.collection.isSettled(recovery.action) ||
		r.collection.isBeforeVersion4() {
		return
	}
	isHeld := make(map[protocol.Digest]bool)
	if err := r.GetView().ScanRetainedEntries(r.collection.startIndex, func(retained *ledger.RetainedEntry) bool {
		isHeld[retained.Digest] = true
		return true
	}); err != nil {
		r.ReportFailure(err)
		return
	}
	isSuperseded, err := r.collection.findSupersededRecords()
	isRevoked, revocationErr := r.collection.findRevokedCertificates()
	if err := errors.Join(err, revocationErr); err != nil {
		r.ReportFailure(err)
		return
	}
	recovery.isProposing = true
	queue := slices.DeleteFunc(r.collection.listRecords(), func(returned *returnedRecord) bool {
		return isHeld[returned.digest] || isSuperseded[returned.digest] || isRevoked[returned.digest] ||
			recovery.isOmitted(returned)
	})
	(&reinstatement{restorer: r, recovery: recovery, origin: r.collection, authority: r.collection.authority,
		queue: queue, currentIndices: r.collection.findCurrentIndices()}).proposeNext()
}

// isOmitted reports whether returned is an earlier recovery with a later term, which would end this one prematurely.
func (p *pendingRecovery) isOmitted(returned *returnedRecord) bool {
	earlier := record.GetRecovery(returned.Body)
	return earlier != nil && earlier.RestartTerm >= p.action.RestartTerm
}

// proposeRecord passes done the ledger's rejection, or nil. After any other error, the next poll starts over.
func (r *reinstatement) proposeRecord(proposed record.Record, done func(rejection error)) {
	r.ProposeCommand(&ledger.Command{Record: proposed}, func(_ uint64, err error) {
		_, isRejection := errors.AsType[*ledger.Rejection](err)
		if r.pending == r.recovery && (err == nil || isRejection) && r.Authority.GetAuthority().Extends(r.authority) {
			done(err)
		} else {
			r.recovery.isProposing = false
		}
	})
}

func (r *reinstatement) proposeNext() {
	if len(r.queue) == 0 && r.hasProgress {
		r.queue, r.rejected, r.hasProgress = r.rejected, nil, false
	}
	if len(r.queue) == 0 {
		r.proposeAuthorityChange()
		return
	}
	next, hadVersion5Rules := r.queue[0], r.GetView().HasVersion5Rules()
	proposed := r.origin.renumberRecord(next)
	_, isCurrent := r.currentIndices[next.digest]
	// A link that an earlier recovery has lost takes effect only now, so an audit listing since then must include it.
	if link, isLink := next.Body.(*record.ExtendChain); isLink && r.currentIndices != nil && !isCurrent {
		proposed = ledger.NewReturnedLinkCommand(r.WallClock(), link).Record
	}
	r.proposeRecord(proposed, func(rejection error) {
		if publicKey := record.GetClosedKey(next.Body); publicKey != nil && errors.Is(rejection, ledger.ErrSessionOpen) {
			r.abortReshare(publicKey)
			return
		}
		r.queue = r.queue[1:]
		if rejection == nil {
			r.hasProgress = true
			if !hadVersion5Rules && r.GetView().HasVersion5Rules() { // Later records could invalidate a rejected closing.
				r.queue, r.rejected = append(r.rejected, r.queue...), nil
			}
		} else if !errors.Is(rejection, ledger.ErrAlreadyApplied) {
			r.rejected = append(r.rejected, next)
		}
		r.proposeNext()
	})
}

// abortReshare ends the open session of a vault whose closing is next. The lost ledger held that session's outcome.
func (r *reinstatement) abortReshare(publicKey []byte) {
	vault, err := r.GetView().FindVaultByPublicKey(publicKey)
	if err != nil {
		r.ReportFailure(err)
		return
	}
	abort := &record.Abort{SessionID: vault.PlanOpen(vault.Curve).DeriveSessionID(), Reason: "the vault is closed"}
	r.proposeRecord(r.NewCommand(abort).Record, func(rejection error) {
		if rejection != nil {
			r.queue, r.rejected = r.queue[1:], append(r.rejected, r.queue[0])
		}
		r.proposeNext()
	})
}

// proposeAuthorityChange commits a change that no operator has retained as a record, such as one from before protocol
// version 4. The signatures of rejected records, and of the recovery, may depend on it.
func (r *reinstatement) proposeAuthorityChange() {
	missing := r.Authority.GetAuthority().ListChanges(r.GetView().GetAuthority().Number)
	change := new(record.SignedAction)
	if len(missing) == 0 || wire.Decode(missing[0], change) != nil {
		r.proposeRecovery()
		return
	}
	r.proposeRecord(r.NewCommand(change).Record, func(rejection error) {
		r.hasProgress = rejection == nil
		if r.hasProgress {
			r.proposeNext()
		} else {
			r.proposeRecovery()
		}
	})
}

func (r *reinstatement) proposeRecovery() {
	for _, returned := range r.rejected {
		r.Logger.Warn("cannot reinstate a lost record", "ledger_index", returned.index, "record", describeRecord(returned))
	}
	// The authorization was accepted before its expiry, and operators may have taken longer to respond.
	authorization := r.recovery.authorization
	proposed := record.Record{Time: min(record.NewTimestamp(r.WallClock()), authorization.Expiry), Body: authorization}
	r.proposeRecord(proposed, func(rejection error) { r.recovery.rejection = rejection })
}
