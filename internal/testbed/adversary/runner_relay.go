package adversary

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// corruptRelayedMessage returns what to receives in place of sent, which is a message of a worker's duty.
// The victims of cheat.CorruptRelay are constant: its probability is their fraction of all operators.
func (r *runner) corruptRelayedMessage(to signature.PublicKey, sent message.Message) message.Message {
	plan := r.Coalition.GetPlan()
	isSeparateWorker := r.key == signature.PublicKey{}
	isVictim := isSeparateWorker && slices.ContainsFunc(plan.Groups, func(group cheat.Group) bool {
		return group.Behavior == cheat.CorruptRelay && slices.Contains(group.Runners, r.Name) &&
			r.isGroupActive(plan, &group) && float64(to[0]) < 256*group.Probability
	})
	if !isVictim {
		return sent
	}
	var attack string
	switch m := sent.(type) {
	case *message.CertifiedOutcomeBatch: // The batch stays valid, so only an audit shows the omission.
		altered := *m
		altered.Claims, altered.BatchProof = nil, nil
		attack, sent = "omit-outcomes", &altered
	case *message.SegmentPiece:
		altered := *m
		altered.Piece.Data = make([]byte, len(m.Piece.Data))
		attack, sent = "alter-piece", &altered
	case *message.PadDelivery:
		altered := &message.PadDelivery{Batches: slices.Clone(m.Batches)}
		for index := range altered.Batches {
			altered.Batches[index].Start++
		}
		attack, sent = "shift-pads", altered
	}
	if !slices.Contains(r.reportedAttacks, attack) {
		r.reportedAttacks = append(r.reportedAttacks, attack)
		r.Coalition.ReportEvent(cheat.Event{Time: r.Coalition.GetTime(), Stage: cheat.StageInjected, Node: r.Name,
			Behavior: cheat.CorruptRelay, Attack: attack})
	}
	return sent
}
