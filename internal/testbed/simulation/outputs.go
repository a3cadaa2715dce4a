package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// outputKind names something that leaves an honest node, and on which its receiver relies.
type outputKind string

const (
	outputCheckpoint outputKind = "checkpoint signature"
	outputKey        outputKind = "key"
	outputRead       outputKind = "read"
	outputRecord     outputKind = "acknowledgement of a record"
	outputSignature  outputKind = "signature"
	outputPartial    outputKind = "partial signature"
	outputSettlement outputKind = "settlement of evidence"
	outputClosing    outputKind = "closing step"
	outputApproval   outputKind = "approval of a reshare"
	outputBackup     outputKind = "backup"
)

// output is the first one that has relied on a ledger entry.
type output struct {
	// root is that of the ledger that ends with the entry.
	root        protocol.Digest
	description string
}

// outputHistory is the prefix of the ledger on which outputs rely. Only the last resort shortens it.
type outputHistory struct {
	// outputs is indexed by ledger index.
	outputs []output
	// uncertifiedViews holds the values of history.view that no output has reached yet, in ascending size.
	uncertifiedViews []*ledger.View
	// onOutput, if set, runs at each output that relies on a new entry.
	onOutput func()
}

func computeRoot(view *ledger.View, size uint64) protocol.Digest {
	return protocoltest.Require(view.ComputePrefixCheckpoint(size)).Root
}

// recordOutput notes that an output of source relies on the first size entries of view. No two outputs may conflict.
func (s *simulation) recordOutput(kind outputKind, source *node, view *ledger.View, size uint64) {
	s.result.Outputs++
	description := fmt.Sprintf("the %s from %s at %v", kind, source.name, s.clock.Now())
	if err := s.compareOutputs(view, size); err != nil {
		s.reportViolation(fmt.Errorf("the ledger of %s %w", description, err))
		return
	}
	if size <= uint64(len(s.outputs)) {
		return
	}
	for uint64(len(s.outputs)) < size {
		s.outputs = append(s.outputs, output{computeRoot(view, uint64(len(s.outputs))+1), description})
	}
	for len(s.uncertifiedViews) > 0 && s.uncertifiedViews[0].Size <= size {
		if certified := s.uncertifiedViews[0]; s.isOutputPrefix(certified.Size, computeRoot(certified, certified.Size)) {
			s.monitorSpendingKeys(certified)
		}
		s.uncertifiedViews = s.uncertifiedViews[1:]
	}
	if s.onOutput != nil {
		s.onOutput()
	}
}

// isOutputPrefix reports whether outputs rely on the ledger with size and root.
func (h *outputHistory) isOutputPrefix(size uint64, root protocol.Digest) bool {
	return size <= uint64(len(h.outputs)) && h.outputs[size-1].root == root
}

// countMatchingOutputs returns the length of the common prefix of the outputs and the first size entries of view.
func (h *outputHistory) countMatchingOutputs(view *ledger.View, size uint64) uint64 {
	count := min(size, uint64(len(h.outputs)))
	for count > 0 && !h.isOutputPrefix(count, computeRoot(view, count)) {
		count--
	}
	return count
}

func (h *outputHistory) compareOutputs(view *ledger.View, size uint64) error {
	if index := h.countMatchingOutputs(view, size); index < min(size, uint64(len(h.outputs))) {
		return fmt.Errorf("conflicts at index %d with %s", index, h.outputs[index].description)
	}
	return nil
}

// checkOutputs requires that view holds every entry on which an output relies.
func (h *outputHistory) checkOutputs(view *ledger.View) error {
	if index := h.countMatchingOutputs(view, view.Size); index < uint64(len(h.outputs)) {
		return fmt.Errorf("the ledger of %d entries lacks entry %d, on which %s relies", view.Size, index,
			h.outputs[index].description)
	}
	return nil
}

// observeOutput records the outputs among the messages of an honest replica.
func (p *process) observeOutput(sent message.Message) {
	s, view := p.simulation, p.getView()
	switch m := sent.(type) {
	case *message.CheckpointSignature:
		if m.Size > view.Size || m.Root != computeRoot(view, m.Size) {
			s.reportViolation(fmt.Errorf("%s signed a checkpoint of size %d that its ledger lacks", p.node.name, m.Size))
			return
		}
		s.recordOutput(outputCheckpoint, p.node, view, m.Size)
		p.signedSize = max(p.signedSize, m.Size)
		s.reportViolation(errors.Join(p.checkStoredSetChange(m.Size), p.checkRepeatedWitnessing(m.Size)))
	case *message.ApprovalResponse:
		p.observeApproval(m.SessionID)
	case *message.EvidenceSettled:
		for _, verdict := range view.Registry.Verdicts {
			if view.Registry.Operators[verdict.Operator].SigningKey == m.Culprit {
				s.recordOutput(outputSettlement, p.node, view, verdict.LedgerIndex+1)
			}
		}
	case *message.ClosingReport:
		vault, err := view.FindVaultByPublicKey(m.Step.PublicKey)
		if err == nil && vault.Closing.IsNextStep(&m.Step) {
			s.recordOutput(outputClosing, p.node, view, vault.Closing.ChangeIndex+1)
		}
	}
}

// observeApproval requires that a replica has signed a checkpoint with the activation of the enrollment that the
// reshare with id pins. Dealers keep that pin, whether or not the reshare completes.
func (p *process) observeApproval(id protocol.SessionID) {
	s, view := p.simulation, p.getView()
	session, err := view.FindSession(id)
	if err != nil || session.Pin == (protocol.Digest{}) {
		return
	}
	tenant := protocoltest.Require(view.GetVault(session.VaultHash)).Owner.Tenant
	index := protocoltest.Require(view.GetEnrollment(tenant)).ChainIndex
	if index >= session.OpenIndex {
		return
	}
	if index >= uint64(len(s.outputs)) {
		s.reportViolation(fmt.Errorf("%s approved a reshare that pins the uncertified activation at index %d", p.node.name,
			index))
	}
	s.recordOutput(outputApproval, p.node, view, index+1)
}

// checkSignedEntries requires that a power loss has left the replica of p every entry that p has signed.
func (p *process) checkSignedEntries() error {
	if p == nil || p.signedSize == 0 || !p.referee.GetReplica().GetStatus().Running {
		return nil // A replica that does not run may be replacing its ledger.
	}
	if size := p.simulation.loadView(p.node).Size; size < p.signedSize {
		return fmt.Errorf("%s has signed %d entries, and a power loss leaves only %d", p.node.name, p.signedSize, size)
	}
	return nil
}

// abandonOutputs forgets the outputs that the last resort has lost by continuing from view.
func (s *simulation) abandonOutputs(view *ledger.View) {
	s.outputs = s.outputs[:s.countMatchingOutputs(view, view.Size)]
	size := uint64(len(s.outputs))
	s.history.acknowledged = acknowledgedState{ledgerSize: size,
		keys: slices.DeleteFunc(slices.Clone(s.history.acknowledged.keys), func(key acknowledgedKey) bool {
			return key.issueIndex >= size
		})}
}
