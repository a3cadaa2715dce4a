package query

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ListRequest selects one page of the prunable entries.
type ListRequest struct {
	StartIndex uint64
	// ListCount is the size of the page, in full lists.
	ListCount int
	// IncludesPartial allows a list that is not full on the last page.
	IncludesPartial bool
	// GetCheckedIndex returns the largest message.Heartbeat.CheckedIndex of an operator. Nil withholds no entry.
	GetCheckedIndex func(protocol.OperatorID) uint64
}

// ListPlan is the result of PlanPruneLists.
type ListPlan struct {
	// Lists is in the order in which the ledger accepts them.
	Lists []*record.PruneList
	// NextIndex is the StartIndex of the next page, or 0 after the last.
	NextIndex uint64
	// WithheldCount is the number of entries that wait for a member's check, or for a full list.
	WithheldCount int
	// MissingChecks holds the first check for which those entries wait, of each operator that has any.
	MissingChecks map[protocol.OperatorID]MissingCheck
}

// MissingCheck is an outcome that a member has not reported as checked.
type MissingCheck struct {
	OutcomeIndex uint64
	// EntryTime is that of the withheld entry.
	EntryTime record.Timestamp
}

// PlanPruneLists lists one page of the prunable entries. It withholds a generation, and the later ones of its key,
// until the members have checked its outcomes, since some offenses show only there.
func (v *View) PlanPruneLists(request ListRequest) (plan ListPlan, _ error) {
	if !v.CanListEntries() {
		return plan, nil
	}
	pageSize := request.ListCount * record.MaxStubCount
	indices, err := v.listIndexRows(table.Prunable, request.StartIndex, v.Size, pageSize)
	if err != nil || len(indices) < record.MaxStubCount && !request.IncludesPartial {
		return plan, err
	}
	plan.MissingChecks = make(map[protocol.OperatorID]MissingCheck)
	planner := listPlanner{view: v, getCheckedIndex: request.GetCheckedIndex, missingChecks: plan.MissingChecks}
	for _, index := range indices {
		if err := planner.addEntry(index); err != nil {
			return plan, err
		}
	}
	stubs := planner.planned.Stubs
	if len(indices) == pageSize {
		plan.NextIndex = indices[pageSize-1] + 1
	} else if !request.IncludesPartial {
		stubs = stubs[:len(stubs)-len(stubs)%record.MaxStubCount]
	}
	plan.WithheldCount = len(indices) - len(stubs)
	for chunk := range slices.Chunk(stubs, record.MaxStubCount) {
		plan.Lists = append(plan.Lists, &record.PruneList{Stubs: chunk})
	}
	return plan, nil
}

// listPlanner takes prunable entries in ascending order.
type listPlanner struct {
	view            *View
	getCheckedIndex func(protocol.OperatorID) uint64
	planned         record.PruneList
	missingChecks   map[protocol.OperatorID]MissingCheck
	// entryTime is that of the entry that addEntry examines.
	entryTime record.Timestamp
}

func (p *listPlanner) addEntry(index uint64) error {
	stub, _, err := p.view.ComputeStub(index)
	if err != nil {
		return err
	}
	p.entryTime = stub.Time
	var session *state.Session
	switch body := stub.Body.(type) {
	case *record.OpenStub:
		session, err = p.view.GetSession(index)
	case *record.IssueStub:
		session, err = p.view.FindSession(body.SessionID)
	}
	isListable := err == nil
	if isListable && session != nil && p.getCheckedIndex != nil {
		isListable, err = p.canListGeneration(session)
	}
	if isListable {
		p.planned.Stubs = append(p.planned.Stubs, *stub)
	}
	return err
}

// canListGeneration also covers a previous generation that is never pruned, such as generation 0. The outcome stream
// omits it once its successor is pruned.
func (p *listPlanner) canListGeneration(session *state.Session) (bool, error) {
	if isChecked, err := p.isGenerationChecked(session); !isChecked {
		return false, err
	}
	previousIndex := session.Previous.IssueIndex
	if p.planned.FindStub(previousIndex) != nil {
		return true, nil
	}
	if isListed, err := p.view.IsListed(previousIndex); isListed || err != nil {
		return isListed, err
	}
	if isPrunable, err := p.view.IsPrunable(previousIndex); isPrunable || err != nil {
		return false, err
	}
	previous, err := p.view.GetSession(session.Previous.OpenIndex)
	if err != nil {
		return false, err
	}
	return p.isGenerationChecked(previous)
}

// isGenerationChecked covers issued and the aborted attempts before it.
func (p *listPlanner) isGenerationChecked(issued *state.Session) (bool, error) {
	for attempt := range issued.Attempt {
		aborted, err := p.view.FindSession(protocol.DeriveSessionID(issued.VaultHash, issued.Generation, attempt))
		if err != nil || !p.isOutcomeChecked(aborted) {
			return false, err
		}
	}
	return p.isOutcomeChecked(issued), nil
}

// isOutcomeChecked holds for every unanimous session, whose members have all acknowledged the recorded headers.
func (p *listPlanner) isOutcomeChecked(session *state.Session) bool {
	if session.State == state.SessionUnanimous {
		return true
	}
	isChecked := true
	for _, member := range session.Members {
		id := member.Operator
		if p.getCheckedIndex(id) >= session.CloseIndex || p.view.Registry.Operators[id].IsRemoved() {
			continue
		}
		isChecked = false
		if _, isKnown := p.missingChecks[id]; !isKnown {
			p.missingChecks[id] = MissingCheck{OutcomeIndex: session.CloseIndex, EntryTime: p.entryTime}
		}
	}
	return isChecked
}
