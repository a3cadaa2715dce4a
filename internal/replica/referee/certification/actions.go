package certification

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// actionRepeatInterval covers lost messages, and an operator that finds a fork after its resolution.
const actionRepeatInterval = 10 * time.Second

// maxKnownStreamCount covers an operator that runs four times, with a stream and an audit each.
const maxKnownStreamCount = 8

// These subjects are not valid names of nodes.
const (
	lossSubject     = "/loss"
	recoverySubject = "/recovery"
)

type actionRelay struct {
	*Context
	// indexBySubject locates the latest address of each node by its name, and the latest recovery of each kind.
	indexBySubject map[string]uint64
	// certified holds the messages for indexBySubject, once they are proved.
	certified          []message.Message
	isAwaitingRecovery func() bool
	timer              eventloop.Timer
	// revision increases with each change, which makes running work obsolete.
	revision uint64
	// streamIDs holds the IDs of each operator's latest outcome streams.
	streamIDs map[signature.PublicKey][]uint64
}

// StartActionRelay starts the machine by which every replica sends message.CertifiedAction.
func StartActionRelay(c *Context, isAwaitingRecovery func() bool) {
	r := &actionRelay{Context: c, isAwaitingRecovery: isAwaitingRecovery, indexBySubject: make(map[string]uint64),
		streamIDs: make(map[signature.PublicKey][]uint64)}
	machine.HandleEvent(c, r.loadActions)
	machine.HandleEvent(c, func(event machine.Committed) {
		for _, result := range event.Results {
			// Any action may have replaced a key that signed the present messages.
			if signed, isAction := result.Command.Body.(*record.SignedAction); isAction {
				addAction(r.indexBySubject, signed, result.Index)
				r.certifyActions()
			}
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role != machine.RoleReplica {
			r.sendActions(peer.Key)
		}
	})
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, _ *message.ActionRequest) {
		r.sendActions(from.Key)
	})
	// An operator that has missed a recovery takes the restored ledger for a fork, and starts a stream elsewhere.
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, request *message.CertifiedOutcomeRequest) {
		if known := r.streamIDs[from.Key]; !slices.Contains(known, request.StreamID) {
			known = append(known, request.StreamID)
			r.streamIDs[from.Key] = known[max(len(known)-maxKnownStreamCount, 0):]
			r.sendActions(from.Key)
		}
	})
}

func addAction(indexBySubject map[string]uint64, signed *record.SignedAction, index uint64) {
	if address, _ := record.GetAddress(signed.Action); address != nil {
		indexBySubject[address.Node] = index
	} else if record.GetLossyRecovery(signed) != nil {
		indexBySubject[lossSubject] = index
	} else if record.GetRecovery(signed) != nil {
		indexBySubject[recoverySubject] = index
	}
}

func (r *actionRelay) loadActions(event machine.LedgerReplaced) {
	current, stored := make(map[string]uint64), make(map[string]uint64)
	r.indexBySubject, r.certified = current, nil
	r.revision++
	if event.Size == 0 {
		return
	}
	r.OffloadRead(func(view Ledger) error {
		indices, err := view.ListActionIndices()
		for _, index := range indices {
			decoded, err := view.GetRecord(index)
			if err != nil {
				return err
			}
			if signed, isAction := decoded.Body.(*record.SignedAction); isAction {
				addAction(stored, signed, index)
			}
		}
		return err
	}, func() {
		for subject, index := range stored {
			current[subject] = max(current[subject], index)
		}
		r.certifyActions()
	})
}

func (r *actionRelay) certifyActions() {
	eventloop.StopTimer(r.timer)
	if len(r.indexBySubject) == 0 {
		return
	}
	r.revision++
	revision, indexBySubject, isRestored := r.revision, maps.Clone(r.indexBySubject), r.isAwaitingRecovery()
	r.RequestCertification(r.GetView().GetSize(), record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		var certified []message.Message
		r.Offload(func() {
			if err == nil {
				certified, err = proveActions(log, indexBySubject, isRestored)
			}
		}, func() {
			switch {
			case r.revision != revision:
			case err != nil:
				r.timer = r.Schedule(retryInterval, r.certifyActions)
			default:
				r.certified = certified
				r.broadcastActions()
			}
		})
	})
}

// proveActions returns the addresses last, so that no receiver dials one before it knows of a later recovery.
func proveActions(
	log *ledger.CertifiedLog, indexBySubject map[string]uint64, isRestored bool,
) ([]message.Message, error) {
	var branches, addresses []message.Message
	compareIndices := func(a, b string) int { return cmp.Compare(indexBySubject[a], indexBySubject[b]) }
	for _, subject := range slices.SortedFunc(maps.Keys(indexBySubject), compareIndices) {
		switch entry, err := log.ProveEntry(indexBySubject[subject]); {
		case err != nil:
			return nil, err
		case subject == lossSubject || subject == recoverySubject:
			branches = append(branches, &message.CertifiedAction{CertifiedEntry: *entry})
		case isRestored:
			addresses = append(addresses, &message.RestoredAddress{CertifiedEntry: *entry})
		default:
			addresses = append(addresses, &message.CertifiedAction{CertifiedEntry: *entry})
		}
	}
	return append(branches, addresses...), nil
}

func (r *actionRelay) broadcastActions() {
	for _, coordinator := range r.Genesis.Coordinators {
		r.sendActions(coordinator.Key)
	}
	for _, operator := range r.GetView().GetRegistry().Operators {
		r.sendActions(operator.SigningKey)
	}
	r.timer = r.Schedule(actionRepeatInterval, r.broadcastActions)
}

func (r *actionRelay) sendActions(peer signature.PublicKey) {
	for _, action := range r.certified {
		if r.IsConnected(peer) {
			r.Send(peer, action)
		}
	}
}
