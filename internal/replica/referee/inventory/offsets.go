package inventory

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// proveOffsets recomputes the offsets of lost sessions. Unless the referee is stopped, it leaves out the ledger's own
// sessions, because a member that learned the offset of an open one could bias the key. An offset that it
// withholds makes the listing incomplete, unless the ledger shows that the session has no lost key.
func (r *restorer) proveOffsets(from machine.Peer, request *message.OffsetRequest) {
	l := r.findListing(from.Key, request.Request)
	if l == nil || l.proving[from.Key] {
		return
	}
	l.proving[from.Key] = true
	response := &message.OffsetResponse{Request: l.request, Proofs: make([]signature.VRFProof, len(request.Inputs))}
	vrfKeys := r.findVRFKeys(request)
	var unproven []protocol.Digest
	sendResponse := func() {
		for _, context := range unproven {
			if len(l.unproven) < maxMissingKeyCount {
				l.unproven[context] = true
			}
		}
		delete(l.proving, from.Key)
		r.Send(from.Key, response)
	}
	computeProofs := func(isRecorded, isUndecided map[protocol.Digest]bool) {
		for index, input := range request.Inputs {
			switch {
			case isUndecided[input.Context]:
				unproven = append(unproven, input.Context)
			case isRecorded[input.Context]:
			case vrfKeys[index] == nil:
				unproven = append(unproven, input.Context)
			default:
				response.Proofs[index] = vrfKeys[index].ProveVRF(input.ComputeDigest())
			}
		}
	}
	isQuorumRejoining := r.IsQuorumRejoining()
	proveUnrecorded := func(err error) {
		if err != nil {
			for _, input := range request.Inputs {
				unproven = append(unproven, input.Context)
			}
			sendResponse()
			return
		}
		r.OffloadRead(func(view Ledger) error {
			isRecorded, err := collectContexts(view, request.SessionIDs)
			var isUndecided map[protocol.Digest]bool
			if err == nil && isQuorumRejoining { // A lost entry may have closed a session that is open in this ledger.
				isUndecided, err = collectContexts(view, nil)
			}
			if err == nil {
				computeProofs(isRecorded, isUndecided)
			}
			return err
		}, sendResponse)
	}
	switch {
	case !isQuorumRejoining:
		// Members deal after a session's opening has committed, so the barrier covers every session with real headers.
		r.RequestReadBarrier(proveUnrecorded)
	case l.omitsOpenSessions:
		proveUnrecorded(nil)
	default:
		r.Offload(func() { computeProofs(nil, nil) }, sendResponse)
	}
}

// findVRFKeys returns the private VRF key of each input, or nil if it was sealed for a replaced key of this replica.
// It searches the tracker, because the restored ledger may lack authority changes.
func (r *restorer) findVRFKeys(request *message.OffsetRequest) []*signature.PrivateKey {
	latest, keys := r.Authority.GetAuthority(), make([]*signature.PrivateKey, len(request.Inputs))
	for index := range keys {
		publicKey := request.GetVRFKey(index, latest)
		authority := latest.FindLatest(func(a *protocol.Authority) bool { return a.VRFKey == publicKey })
		if authority != nil {
			keys[index] = r.VRFKeys.FindKey(authority)
		}
	}
	return keys
}

// collectContexts returns the contexts of the open sessions, and of the closed ones among sessionIDs. It omits those
// that closed after a recovery and opened before it, whose first outcome may be lost.
func collectContexts(view Ledger, sessionIDs []protocol.SessionID) (map[protocol.Digest]bool, error) {
	sessions, err := view.ListOpenSessions()
	if err != nil {
		return nil, err
	}
	for _, id := range sessionIDs {
		session, err := view.FindSession(id)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if isInterrupted, err := view.HasRecoveryBetween(session.OpenIndex, session.CloseIndex); err != nil {
			return nil, err
		} else if !isInterrupted {
			sessions = append(sessions, session)
		}
	}
	contexts := make(map[protocol.Digest]bool)
	for _, session := range sessions {
		descriptor, err := view.GetDescriptor(session)
		if err != nil {
			return nil, err
		}
		contexts[descriptor.ComputeContext()] = true
	}
	return contexts, nil
}
