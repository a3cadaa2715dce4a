package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// inspectionTimeout exceeds the time in which a replica reads the session of a dealing.
const inspectionTimeout = 2 * time.Second

// invalidDealing is one that is malformed, or has an invalid share for each of victims.
type invalidDealing struct {
	event      cheat.Event
	bodyDigest protocol.Digest
}

// receivedCheat is an invalid dealing that an honest runner or replica has received, even an unused one.
type receivedCheat struct {
	*invalidDealing
	culprit signature.PublicKey
	// holders are the receiver and, for a worker, its replica. The cheat is lost if one stops before isStored is set.
	holders []*process
	// isAudited is set once the replica has sent the dealing to a member, and isStored once it has also synced its disk.
	isAudited, isStored bool
}

func (c *receivedCheat) getReplica() *process { return c.holders[len(c.holders)-1] }

func hasInvalidDealing(behavior cheat.Behavior) bool {
	return slices.Contains([]cheat.Behavior{cheat.InvalidShare, cheat.CancelingShares, cheat.PoisonAbsent,
		cheat.MalformedDealing, cheat.RogueKey, cheat.WrongConstant}, behavior)
}

// observeReceivedDealing sees response as it reaches receiver. Mutated copies could use up the dealer's budgets.
func (s *simulation) observeReceivedDealing(dealer *node, receiver *process, response *message.DealResponse) {
	index := slices.IndexFunc(s.invalidDealings, func(known *invalidDealing) bool {
		return known.bodyDigest == response.Dealing.Header.BodyDigest
	})
	if index < 0 || s.coalition.mutationRate > 0 {
		return
	}
	holders := []*process{receiver}
	if receiver.worker != nil {
		holders = append(holders, receiver.node.replica.process)
	}
	if !slices.ContainsFunc(holders, s.mayDropCheats) {
		c := &receivedCheat{invalidDealing: s.invalidDealings[index], culprit: dealer.key, holders: holders}
		s.receivedCheats = append(s.receivedCheats, c)
		c.getReplica().Schedule(inspectionTimeout, func() { s.discardIfPruned(c, response.SessionID) })
	}
}

// mayDropCheats reports whether p, which may be nil, is anything but an honest replica or worker of the current ledger.
func (s *simulation) mayDropCheats(p *process) bool {
	return p == nil || p.referee == nil && p.worker == nil || p.node.isCheater || p.node.hasOtherLedger ||
		slices.ContainsFunc(s.coalition.plan.Groups, func(group cheat.Group) bool {
			return slices.Contains(group.Runners, p.node.name)
		})
}

// discardIfPruned drops c if its replica has pruned the session first, and so cannot authenticate the dealing.
func (s *simulation) discardIfPruned(c *receivedCheat, id protocol.SessionID) {
	view := c.getReplica().getView()
	session, err := view.FindSession(id)
	if err == nil {
		_, err = view.ReadClosingRecord(session)
	}
	if errors.Is(err, ledger.ErrPruned) && !c.isAudited {
		s.receivedCheats = slices.DeleteFunc(s.receivedCheats, func(other *receivedCheat) bool { return other == c })
	}
}

func (a *accountability) observeAuditRequest(sender *node, request *message.DealingAuditRequest) {
	for _, c := range a.receivedCheats {
		c.isAudited = c.isAudited || c.getReplica() == sender.process && slices.ContainsFunc(request.Dealings,
			func(dealing protocol.Dealing) bool { return dealing.Header.BodyDigest == c.bodyDigest })
	}
}

func (a *accountability) markStoredCheats() {
	for _, c := range a.receivedCheats {
		replica := c.getReplica()
		c.isStored = c.isStored || c.isAudited && replica.isRunning() && replica.node.disk[0].CountUnsynced() == 0
	}
}

// discardReceivedCheats drops those that a crash of n, or the loss of its disk, may take from a holder or a victim.
func (a *accountability) discardReceivedCheats(n *node, isDiskLost bool) {
	a.receivedCheats = slices.DeleteFunc(a.receivedCheats, func(c *receivedCheat) bool {
		// The process of a lost machine that keeps running belongs to a copy of n.
		isHolder := slices.ContainsFunc(c.holders, func(p *process) bool { return p.node.key == n.key })
		return isHolder && (isDiskLost || !c.isStored) || isDiskLost && slices.Contains(c.event.Victims, n.name)
	})
}

// checkReceivedCheatsEject exempts an invalid share whose victims have all left the pool.
func (s *simulation) checkReceivedCheatsEject() error {
	isInPool := func(name string) bool {
		operator := s.history.view.Registry.FindOperatorByName(name)
		return operator != nil && !operator.IsRemoved()
	}
	for _, c := range s.receivedCheats {
		if !s.isEjected(c.culprit) && (len(c.event.Victims) == 0 || slices.ContainsFunc(c.event.Victims, isInPool)) {
			return fmt.Errorf("%s received the %s of %s in session %s, which is not ejected", c.holders[0].node.name,
				c.event.Behavior, c.event.Node, c.event.SessionID)
		}
	}
	return nil
}
