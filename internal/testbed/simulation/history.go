package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// history is what the run has observed. Every replica must agree with it.
type history struct {
	// entries holds each ledger entry as the first replica applied it.
	entries [][]byte
	// view is a replica's ledger with exactly those entries.
	view         *ledger.View
	verdicts     []state.Verdict
	acknowledged acknowledgedState
}

// acknowledgedState is what clients have seen. A copy is a snapshot, because keys is append-only.
type acknowledgedState struct {
	ledgerSize   uint64
	verdictCount int
	// term is that of the latest recovery.
	term uint64
	keys []acknowledgedKey
}

type acknowledgedKey struct {
	owner      log.Owner
	generation uint32
	publicKey  []byte
	issueIndex uint64
}

func (p *process) getView() *ledger.View { return p.referee.GetView() }

func (s *simulation) monitorReferees() {
	for _, n := range s.referees {
		s.monitorReferee(n)
	}
}

// monitorReferee compares a rejoined replica with the history. It does nothing for any other node.
func (s *simulation) monitorReferee(n *node) {
	p := n.process
	if p == nil || p.referee == nil || n.hasOtherLedger || !p.referee.GetReplica().GetStatus().Running {
		return
	}
	n.isDamaged = false
	view := p.getView()
	if view.Size == p.checkedSize {
		return
	}
	if s.hasCopiedForkedEntry(view, p.checkedSize) {
		s.logger.Info("the replica has copied an entry of the fork's other branch", "node", n.name)
		n.hasOtherLedger = true
		return
	}
	newIndex := uint64(len(s.history.entries))
	isLongest := view.Size > s.history.view.Size
	err := s.history.compareEntries(view, p.checkedSize)
	if err == nil {
		err = s.checkVerdicts(view)
	}
	for ; err == nil && newIndex < view.Size; newIndex++ {
		err = s.checkRecord(view, newIndex)
	}
	if isLongest {
		// A view reads the live store, which a state transfer replaces.
		s.history.view = s.loadView(n)
		s.uncertifiedViews = append(s.uncertifiedViews, s.history.view)
	}
	p.checkedSize = view.Size
	if err != nil {
		s.reportViolation(fmt.Errorf("ledger of %s: %w", n.name, err))
	}
}

// addOtherBranch keeps the ledger of a running replica that the history does not follow.
func (s *simulation) addOtherBranch(n *node) {
	if n.hasOtherLedger && n.checkRunning() == nil {
		s.branches = append(s.branches, s.loadView(n))
	}
}

// continueHistory shortens the history to the restored view, which must be a prefix of a branch that a replica has
// applied. It keeps the current branch, because a later restore can return to it.
func (s *simulation) continueHistory(view *ledger.View) {
	s.scanAuthorizations()
	s.branches = append(s.branches, s.history.view)
	s.recoveryCount++
	root := view.ComputeCheckpoint().Root
	if !slices.ContainsFunc(s.branches, func(branch *ledger.View) bool { return hasPrefix(branch, view.Size, root) }) {
		s.abortRun(fmt.Errorf("no replica has applied the %d restored entries", view.Size))
	}
	for _, n := range s.operators {
		if view.Size < n.returnSize {
			n.returnSize = 0
		}
	}
	h := &s.history
	h.entries, h.verdicts, h.view = nil, nil, view
	s.reportViolation(errors.Join(h.compareEntries(view, 0), s.checkVerdicts(view), h.acknowledged.checkView(view)))
	s.uncertifiedViews, s.signingHistory.scannedCount = nil, 0
	for _, request := range s.signingHistory.requests {
		request.isInLedger = false
	}
	clear(s.sessions)
	clear(s.chosenSessions)
}

// compareEntries compares the entries from startIndex with the history, and appends the new ones to it.
func (h *history) compareEntries(view *ledger.View, startIndex uint64) error {
	for index := startIndex; index < view.Size; index++ {
		entry, err := view.GetEntryOrStub(index)
		switch {
		case err != nil:
			return err
		case index == uint64(len(h.entries)):
			h.entries = append(h.entries, entry)
		case !log.HaveSameHash(entry, h.entries[index]):
			return fmt.Errorf("entry %d differs from the one that was applied first", index)
		}
	}
	return nil
}

// checkVerdicts requires one order of verdicts, and stored evidence against a cheater for each.
func (s *simulation) checkVerdicts(view *ledger.View) error {
	h := &s.history
	for index, verdict := range view.Registry.Verdicts {
		if index < len(h.verdicts) {
			if *verdict != h.verdicts[index] {
				return fmt.Errorf("verdict %d is %+v, expected %+v", index, *verdict, h.verdicts[index])
			}
			continue
		}
		h.verdicts = append(h.verdicts, *verdict)
		ejected := s.findOperator(view.Registry.Operators[verdict.Operator].SigningKey)
		if !ejected.isCheater {
			return fmt.Errorf("honest operator %s was ejected for %v at ledger index %d", ejected.name, verdict.Offense,
				verdict.LedgerIndex)
		}
		evidence, err := view.GetEvidence(verdict.LedgerIndex)
		if err != nil {
			return err
		}
		if judged, err := evidence.Judge(); err != nil {
			return fmt.Errorf("evidence at ledger index %d: %w", verdict.LedgerIndex, err)
		} else if judged.Culprit.SigningKey != ejected.key {
			return fmt.Errorf("evidence at ledger index %d convicts %s, expected %s", verdict.LedgerIndex,
				judged.Culprit.SigningKey, ejected.key)
		}
	}
	return nil
}

func readPublicKey(view *ledger.View, owner log.Owner, generation uint32) ([]byte, error) {
	vault, err := view.FindVault(owner)
	if err != nil {
		return nil, err
	}
	if int(generation) >= len(vault.Generations) {
		return nil, fmt.Errorf("vault %v has %d generations, expected at least %d", owner, len(vault.Generations),
			generation+1)
	}
	record, err := view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex)
	if err != nil {
		return nil, err
	}
	return record.PublicKey, nil
}

// acknowledgeKey records the key that a client receives from view.
func (h *history) acknowledgeKey(view *ledger.View, owner log.Owner, generation uint32) error {
	publicKey, err := readPublicKey(view, owner, generation)
	if err != nil {
		return fmt.Errorf("acknowledged request: %w", err)
	}
	issueIndex := protocoltest.Require(view.FindVault(owner)).Generations[generation].IssueIndex
	h.acknowledged.keys = append(h.acknowledged.keys, acknowledgedKey{owner, generation, publicKey, issueIndex})
	h.acknowledgeView(view)
	return nil
}

func (h *history) acknowledgeView(view *ledger.View) {
	a := &h.acknowledged
	a.ledgerSize, a.verdictCount = max(a.ledgerSize, view.Size), max(a.verdictCount, len(view.Registry.Verdicts))
	a.term = max(a.term, view.GetTerm())
}

// checkView requires that view holds all of the acknowledged state.
func (a acknowledgedState) checkView(view *ledger.View) error {
	if verdictCount := len(view.Registry.Verdicts); view.Size < a.ledgerSize || verdictCount < a.verdictCount {
		return fmt.Errorf("%d entries and %d verdicts, expected at least %d and %d", view.Size, verdictCount, a.ledgerSize,
			a.verdictCount)
	}
	if view.GetTerm() < a.term {
		return fmt.Errorf("the ledger has term %d, expected the acknowledged recovery of term %d", view.GetTerm(), a.term)
	}
	for _, key := range a.keys {
		publicKey, err := readPublicKey(view, key.owner, key.generation)
		if err != nil {
			return fmt.Errorf("acknowledged key is missing: %w", err)
		}
		if !slices.Equal(publicKey, key.publicKey) {
			return fmt.Errorf("the key of vault %v is %x, expected the acknowledged %x", key.owner, publicKey, key.publicKey)
		}
	}
	return nil
}
