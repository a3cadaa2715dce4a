package witness

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// logCheck compares the ledger that the replica's whole Raft log would produce with heads that it requests anew. See
// journal/rejoin-without-all-replicas.md.
type logCheck struct {
	// writer reads that ledger, and has no peers, so only anchored stores confirm it. It receives no event.
	*writer
	done     func(isConfirmed, isContradicted bool)
	deadline time.Duration
}

// startLogChecks serves machine.LogCheckRequested beside w.
func startLogChecks(w *writer) {
	var current *logCheck
	finishCheck := func(isConfirmed, isContradicted bool) {
		if check := current; check != nil {
			current = nil
			w.Defer(func() { check.done(isConfirmed, isContradicted) })
		}
	}
	evaluateCheck := func() {
		sets := current.listSets()
		// Until the selection, the absent replicas may run the previous release, whose exclusions never expire.
		isConfirmed := current.GetView().GetProtocolVersion() >= protocol.Version7 && current.hasConsistentHeads(sets)
		isContradicted := current.checkRollback(sets) != nil
		if isConfirmed || isContradicted || w.Now() >= current.deadline {
			finishCheck(isConfirmed, isContradicted)
		}
	}
	var pollHeads func(*logCheck)
	pollHeads = func(check *logCheck) {
		if current == check {
			check.pollHeads()
			evaluateCheck()
			w.Schedule(tickInterval, func() { pollHeads(check) })
		}
	}
	machine.HandleEvent(w, func(request machine.LogCheckRequested) {
		finishCheck(false, false)
		current = newLogCheck(w, request)
		pollHeads(current)
	})
	machine.HandleMessage(w, machine.RoleOperator, func(from machine.Peer, report *message.HeadReport) {
		if current == nil {
			return
		}
		if h := current.heads[from.Operator.ID]; h != nil && h.nonce != 0 && h.nonce == report.Nonce {
			h.report, h.nonce = report, 0
			evaluateCheck()
		}
	})
	// The view reads through to the store, so it does not outlast a change of that.
	machine.HandleEvent(w, func(machine.Committed) { finishCheck(false, false) })
	machine.HandleEvent(w, func(machine.LedgerReplaced) { finishCheck(false, false) })
	machine.HandleStop(w, func() { finishCheck(false, false) })
}

func newLogCheck(w *writer, request machine.LogCheckRequested) *logCheck {
	context, view := *w.Context, request.View
	context.Reader = machine.NewReader(w.Scope, func(*ledger.View) Ledger { return view })
	checker := &writer{Context: &context, syncedSize: view.GetSize(), witnessed: w.witnessed,
		roots: make(map[uint64]protocol.Digest)}
	if checker.witnessed.Term != view.GetTerm() {
		checker.witnessed = Prefix{Term: view.GetTerm()}
	}
	checker.heads, checker.lastNonce = make(map[protocol.OperatorID]*head), generateTimestampOrigin(w.Random)
	return &logCheck{writer: checker, done: request.Done, deadline: w.Now() + headTimeout}
}
