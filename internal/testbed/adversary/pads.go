package adversary

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// padDelay is just within the time after which a replica finds a request for pads overdue.
	padDelay = 2700 * time.Millisecond
	// drainInterval separates the orders of drain-pads.
	drainInterval = 500 * time.Millisecond
)

// padCheats is an operator's state for the behaviors that affect signed pads.
type padCheats struct {
	hasReportedPadCheat bool
	delayedPadRequests  map[padRequestID]bool
	// drainOrders is nil unless it is being repeated.
	drainOrders *message.PadOrders
}

type padRequestID struct {
	replica   signature.PublicKey
	requestID uint64
}

// findPadBehavior returns how the operator cheats in the supply of signed pads, which belongs to no session, or "".
func (o *operator) findPadBehavior() cheat.Behavior {
	plan := o.Coalition.GetPlan()
	for index := range plan.Groups {
		group := &plan.Groups[index]
		if group.Behavior.AffectsPads() && (group.PerCommittee > 0 || slices.Contains(group.Nodes, o.Name)) &&
			group.Probability > 0 && o.isGroupActive(plan, group) {
			return group.Behavior
		}
	}
	return ""
}

func (o *operator) reportPadCheat(behavior cheat.Behavior) {
	if !o.hasReportedPadCheat {
		o.hasReportedPadCheat = true
		o.Coalition.ReportEvent(cheat.Event{Time: o.Coalition.GetTime(), Stage: cheat.StageInjected, Node: o.Name,
			Behavior: behavior})
	}
}

// admitPadRequest reports whether the honest node may answer request now.
func (o *operator) admitPadRequest(replica signature.PublicKey, request *message.PadCommitmentRequest) bool {
	behavior := o.findPadBehavior()
	switch behavior {
	case cheat.RefusePads:
	case cheat.DelayPads:
		if id := (padRequestID{replica, request.RequestID}); !o.delayedPadRequests[id] {
			o.delayedPadRequests[id] = true
			o.Loop.Schedule(padDelay, func() {
				delete(o.delayedPadRequests, id)
				o.Handler.HandleMessage(replica, request)
			})
		}
	case cheat.InvalidPad:
		o.sendInvalidPads(replica, request)
	default:
		return !o.isAlwaysSilent()
	}
	o.reportPadCheat(behavior)
	return false
}

// sendInvalidPads signs the commitments of another nonce for each range.
func (o *operator) sendInvalidPads(replica signature.PublicKey, request *message.PadCommitmentRequest) {
	keyring, key, err := o.loadKeyring(request.Epoch)
	if err != nil {
		return
	}
	shifted := slices.Clone(request.Ranges)
	for index := range shifted {
		shifted[index].Nonce[0] ^= 1
	}
	commitments, err := keyring.CommitPads(shifted)
	if err != nil {
		return
	}
	epochKeys := keyring.GetEpochKeys()
	digest, err := commitments.ComputeDigest(o.Genesis.ClusterID,
		&protocol.Member{SigningKey: o.key, ExchangeKey: epochKeys.GetExchangeKey()}, request.Ranges)
	if !o.logFailure(err) {
		commitments.Signature = key.Sign(digest)
		o.Network.Send(replica, &message.PadCommitmentResponse{RequestID: request.RequestID, Commitments: *commitments})
	}
}

// startDraining makes a drain-pads operator order the largest batches from all members of s, through every replica.
func (o *operator) startDraining(s *operatorSession) {
	if s.dealer == 0 {
		return
	}
	isStarted := o.drainOrders != nil
	o.drainOrders = &message.PadOrders{Nonce: protocol.PadNonce(s.SessionID)}
	for _, member := range s.Members {
		o.drainOrders.Orders = append(o.drainOrders.Orders, message.PadOrder{
			Scope:     message.PadScope{Epoch: s.GetDealer(s.dealer).Epoch, Curve: group.Secp256k1},
			Recipient: member.Operator, RecipientEpoch: member.Epoch, Count: protocol.MaxPadBatchSize})
	}
	if !isStarted {
		o.drainPads()
	}
}

func (o *operator) drainPads() {
	if o.findPadBehavior() != cheat.DrainPads {
		o.drainOrders = nil
		return
	}
	o.reportPadCheat(cheat.DrainPads)
	for _, replica := range o.Genesis.Referees {
		o.Network.Send(replica.Key, o.drainOrders)
	}
	o.Loop.Schedule(drainInterval, o.drainPads)
}
