// Package authority passes authority changes between a replica's ledger and its peers.
package authority

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// pollInterval bounds the delay for a change that the API or a TLS handshake has added to the tracker.
	pollInterval = 250 * time.Millisecond
	// commitTimeout is how long the ledger may lack a known change before that is a problem.
	commitTimeout = 5 * time.Second
	// firstRepeatAge is the age at which an announcement is first repeated, because a link can drop it. That age then
	// doubles.
	firstRepeatAge = 4 * time.Second
)

type announcer struct {
	*Context
	// announcement holds the changes of announced, which connected peers have been sent since announcementTime.
	announced        *protocol.Authority
	announcement     *message.AuthorityChanges
	announcementTime time.Duration
	// repeatAge is the age of announcement at its next repetition.
	repeatAge time.Duration
	// conflictingChains is indexed by the operator's key.
	conflictingChains map[signature.PublicKey]conflictingChain
}

// StartAnnouncer starts the machine by which every replica learns signed changes from any peer, and tells all peers of
// each one. No leader can therefore keep a change from the cluster, or give it to only a part.
// It must precede the machines that send records which depend on a change.
func StartAnnouncer(c *Context) {
	a := &announcer{Context: c, announcement: new(message.AuthorityChanges),
		conflictingChains: make(map[signature.PublicKey]conflictingChain)}
	machine.HandleEvent(c, func(event machine.Committed) {
		a.followCommittedChange(event)
		a.announceChanges()
	})
	machine.HandleEvent(c, func(machine.LedgerReplaced) { a.announceChanges() })
	machine.HandleEvent(c, func(peer machine.Connected) { a.sendChanges(peer.Key) })
	for _, role := range []machine.Role{machine.RoleReplica, machine.RoleCoordinator, machine.RoleOperator} {
		machine.HandleMessage(c, role, func(from machine.Peer, received *message.AuthorityChanges) {
			if role == machine.RoleOperator {
				a.learnOperatorChanges(from.Key, received.Changes)
			} else {
				validity.LearnAuthority(c.Authority, received.Changes)
			}
			a.announceChanges()
		})
	}
	machine.HandleEvent(c, a.reportProblems)
	a.Schedule(pollInterval, a.pollTracker)
}

func (a *announcer) pollTracker() {
	a.Schedule(pollInterval, a.pollTracker)
	a.announceChanges()
	if age := a.Now() - a.announcementTime; len(a.announcement.Changes) > 0 && age >= a.repeatAge {
		a.repeatAge = 2 * age
		a.broadcastChanges()
	}
}

func (a *announcer) announceChanges() {
	a.Authority.AdvanceTo(a.GetView().GetAuthority())
	authority := a.Authority.GetAuthority()
	if authority.Number == 0 || authority == a.announced {
		return
	}
	a.announcement, a.announcementTime = &message.AuthorityChanges{Changes: authority.ListChanges(0)}, a.Now()
	a.announced, a.repeatAge = authority, firstRepeatAge
	a.broadcastChanges()
}

func (a *announcer) broadcastChanges() {
	a.Publish(machine.AuthorityAnnounced{})
	for _, party := range slices.Concat(a.Genesis.Referees, a.Genesis.Coordinators) {
		a.sendChanges(party.Key)
	}
	for _, operator := range a.GetView().GetRegistry().Operators {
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
	if listed := authority.Referees[a.ReplicaIndex]; listed.Key != a.PublicKey {
		replica.AddProblem(status.Blocking, "restart it with the listed key, or run `keyforge admin replace-node-key`",
			"%s runs with key %s, and the administrators list %s", listed.Name, a.PublicKey, listed.Key)
	} else if a.VRFKeys.FindKey(authority) == nil {
		replica.AddProblem(status.Blocking, "run `keyforge admin replace-vrf-key`", "%s cannot decrypt VRF key %s",
			listed.Name, authority.VRFKey)
	}
	committed := a.GetView().GetAuthority()
	switch number := a.Authority.GetConflictNumber(); {
	case number > 0 || committed.Number <= authority.Number && !authority.Extends(committed):
		replica.AddProblem(status.Degraded, "see Conflicting changes in administration.md",
			"administrators have signed two different authority changes with number %d", cmp.Or(number, committed.Number))
	case committed.Number < authority.Number && a.Now() > a.announcementTime+commitTimeout:
		replica.AddProblem(status.Degraded, "finish any recovery; otherwise replace the leader's key",
			"the ledger of %s lacks authority change %d", a.Genesis.Referees[a.ReplicaIndex].Name, committed.Number+1)
	}
}

// StartProposer starts the machine by which the leader commits the changes that it learned from its peers and its
// ledger lacks, as after a restore from a backup. Otherwise the ledger would accept replaced keys again.
func StartProposer(c *Context) {
	var proposedChange []byte
	proposeNextChange := func() {
		number := c.GetView().GetAuthority().Number
		missing := c.Authority.GetAuthority().ListChanges(number)
		if len(missing) == 0 || bytes.Equal(missing[0], proposedChange) {
			return
		}
		proposedChange = missing[0]
		signed := new(record.SignedAction)
		_ = wire.Decode(missing[0], signed) // The tracker holds only changes that were decoded and verified.
		c.ProposeCommand(c.NewCommand(signed), func(_ uint64, err error) {
			if err != nil && !errors.Is(err, state.ErrAlreadyApplied) {
				c.Logger.Warn("cannot commit a signed authority change", "number", number+1, "error", err)
			}
		})
	}
	machine.HandleEvent(c, func(machine.TermStarted) { proposeNextChange() })
	machine.HandleEvent(c, func(machine.Committed) { proposeNextChange() })
	machine.HandleEvent(c, func(machine.Tick) { proposeNextChange() })
}
