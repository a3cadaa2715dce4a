package certification

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// freshnessChecker handles machine.FreshnessCheckRequested. Three replicas have applied each certified entry, so a
// ledger that extends those of two peers holds it.
type freshnessChecker struct {
	*Context
	checks      map[uint64]*freshnessCheck
	lastQueryID uint64
}

type freshnessCheck struct {
	machine.FreshnessCheckRequested
	// extendedPeers holds the peers that have reported a prefix of the local ledger.
	extendedPeers protocol.IndexSet
}

func startFreshnessChecker(context *Context) {
	f := &freshnessChecker{Context: context, checks: make(map[uint64]*freshnessCheck)}
	machine.HandleEvent(f, f.startCheck)
	machine.HandleMessage(f, machine.RoleReplica, f.handleState)
	machine.HandleMessage(f, machine.RoleReplica, func(from machine.Peer, query *message.LedgerStateQuery) {
		checkpoint := f.GetView().ComputeCheckpoint()
		f.Send(from.Key, &message.LedgerState{QueryID: query.QueryID, Size: checkpoint.Size, Root: checkpoint.Root})
	})
}

func (f *freshnessChecker) startCheck(event machine.FreshnessCheckRequested) {
	f.lastQueryID++
	queryID := f.lastQueryID
	f.checks[queryID] = &freshnessCheck{FreshnessCheckRequested: event}
	f.sendQueries(queryID)
	f.Schedule(requestTimeout, func() {
		f.finishCheck(queryID, refusal.New(refusal.NoQuorum, "this replica may lag: within %v, fewer than %d peers "+
			"reported a ledger that its own contains; start, connect or upgrade them, and repeat the request",
			requestTimeout, record.CertificationQuorum-1))
	})
}

// sendQueries repeats until the check ends, because peers may connect and the local ledger may grow meanwhile.
func (f *freshnessChecker) sendQueries(queryID uint64) {
	if f.checks[queryID] != nil {
		sendToPeers(f.Context, &message.LedgerStateQuery{QueryID: queryID})
		f.Schedule(retryInterval, func() { f.sendQueries(queryID) })
	}
}

func (f *freshnessChecker) handleState(from machine.Peer, state *message.LedgerState) {
	check := f.checks[state.QueryID]
	if check == nil || from.Index == f.ReplicaIndex {
		return
	}
	if prefix, err := f.GetView().ComputePrefixCheckpoint(state.Size); err == nil && prefix.Root == state.Root {
		check.extendedPeers.Add(protocol.Index(from.Index + 1))
	}
	if check.extendedPeers.Count()+1 >= record.CertificationQuorum {
		f.finishCheck(state.QueryID, nil)
	}
}

func (f *freshnessChecker) finishCheck(queryID uint64, err error) {
	if check := f.checks[queryID]; check != nil {
		delete(f.checks, queryID)
		f.Defer(func() { check.Done(err) })
	}
}
