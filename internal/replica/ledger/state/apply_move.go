package state

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxProposalClockSkew bounds the time for which an administrator's wrong clock can block later moves of a node.
const maxProposalClockSkew = 5 * time.Minute

func prepareMoveNode(view *View, m *record.MoveNode, command *Command) (mutation, error) {
	key := table.MoveTimes.NewKey([]byte(m.Node))
	var latestTime table.IndexRow
	if _, err := view.Rows.FindRow(key, &latestTime); err != nil {
		return nil, err
	}
	maxTime := command.Time + record.Timestamp(maxProposalClockSkew.Milliseconds())
	if view.Rules.ReplacesFutureTimes && record.Timestamp(latestTime) > maxTime {
		latestTime = 0
	}
	switch {
	case !view.Rules.OrdersMoves:
		return nil, newRejection(ErrInvalid, "an address with a proposal time needs protocol version 3")
	case m.ProposalTime <= record.Timestamp(latestTime) && slices.Contains(view.Registry.Addresses, m.SetAddress):
		return nil, newRejection(ErrAlreadyApplied, "node %s has this address", m.Node)
	case m.ProposalTime <= record.Timestamp(latestTime):
		return nil, newRejection(ErrStale, "node %s has an address that was proposed later, at %s; sign a new one",
			m.Node, record.Timestamp(latestTime))
	case m.ProposalTime > maxTime:
		return nil, newRejection(ErrInvalid, "the proposal time %s is in the future; check the clock", m.ProposalTime)
	}
	if err := ValidateAddress(&m.SetAddress, view.Genesis); err != nil {
		return nil, err
	}
	return func(t *transaction) { t.putAddress(&m.SetAddress, m.ProposalTime) }, nil
}

// prepareSetAddress accepts an address without a proposal time, from protocol version 3, only as a node's first move.
func prepareSetAddress(view *View, s *record.SetAddress, command *Command) (mutation, error) {
	if err := ValidateAddress(s, view.Genesis); err != nil {
		return nil, err
	}
	isSameNode := func(moved record.SetAddress) bool { return moved.Node == s.Node }
	if view.Rules.OrdersMoves && slices.ContainsFunc(view.Registry.Addresses, isSameNode) {
		return nil, newRejection(ErrStale, "node %s has moved, possibly after this proposal; sign a new one", s.Node)
	}
	return func(t *transaction) { t.putAddress(s, command.Time) }, nil
}

func (t *transaction) putAddress(s *record.SetAddress, proposalTime record.Timestamp) {
	if t.view.Rules.OrdersMoves {
		t.writeRow(table.MoveTimes.NewKey([]byte(s.Node)), new(table.IndexRow(proposalTime)))
	}
	t.writeRow(table.Addresses.NewKey([]byte(s.Node)), s)
	t.editRegistry().setAddress(*s)
}
