// Package authority passes authority changes between a replica's ledger and its peers.
package authority

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

type announcer struct {
	*machine.Context
	// announcement holds the changes that connected peers have been sent.
	announcement *message.AuthorityChanges
}

// StartAnnouncer starts the machine by which every replica tells operators and coordinators of each change.
// It must precede the machines that send records which depend on a change.
func StartAnnouncer(c *machine.Context) {
	a := &announcer{c, new(message.AuthorityChanges)}
	machine.HandleEvent(c, func(machine.Committed) { a.announceChanges() })
	machine.HandleEvent(c, func(machine.LedgerReplaced) { a.announceChanges() })
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role != machine.RoleReplica {
			a.sendChanges(peer.Key)
		}
	})
	machine.HandleEvent(c, a.reportProblems)
}

func (a *announcer) announceChanges() {
	view := a.GetView()
	authority := view.GetAuthority()
	if int(authority.Number) <= len(a.announcement.Changes) {
		return
	}
	a.Authority.AdvanceTo(authority)
	a.announcement = &message.AuthorityChanges{Changes: authority.ListChanges(0)}
	for _, coordinator := range a.Genesis.Coordinators {
		a.sendChanges(coordinator.Key)
	}
	for _, operator := range view.Registry.Operators {
		a.sendChanges(operator.SigningKey)
	}
}

func (a *announcer) sendChanges(peer signature.PublicKey) {
	if len(a.announcement.Changes) > 0 && a.IsConnected(peer) {
		a.Send(peer, a.announcement)
	}
}

func (a *announcer) reportProblems(replica *status.Replica) {
	authority := a.Authority.GetAuthority()
	if listed := authority.Referees[a.ReplicaIndex]; listed.Key != a.SigningKey.GetPublicKey() {
		replica.AddProblem(status.Blocking, "restart it with the listed key, or run `keyforge admin replace-node-key`",
			"%s runs with key %s, and the administrators list %s", listed.Name, a.SigningKey.GetPublicKey(), listed.Key)
	} else if a.VRFKeys.FindKey(authority) == nil {
		replica.AddProblem(status.Blocking, "run `keyforge admin replace-vrf-key`", "%s cannot decrypt VRF key %s",
			listed.Name, authority.VRFKey)
	}
}

// StartProposer starts the machine by which the leader commits the changes that it learned from its peers and its
// ledger lacks, as after a restore from a backup. Otherwise the ledger would accept replaced keys again.
func StartProposer(c *machine.Context) {
	var proposedNumber uint32
	proposeNextChange := func() {
		view := c.GetView()
		number := view.GetAuthority().Number
		missing := c.Authority.GetAuthority().ListChanges(number)
		if len(missing) == 0 || proposedNumber > number || !view.HasVersion3Rules() {
			return
		}
		proposedNumber = number + 1
		signed := new(record.SignedAction)
		_ = wire.Decode(missing[0], signed) // The tracker holds only changes that were decoded and verified.
		c.ProposeCommand(c.NewCommand(signed), func(_ uint64, err error) {
			if err != nil {
				c.Logger.Warn("cannot commit a signed authority change", "number", number+1, "error", err)
			}
		})
	}
	machine.HandleEvent(c, func(machine.TermStarted) { proposeNextChange() })
	machine.HandleEvent(c, func(machine.Committed) { proposeNextChange() })
}
