package verification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// draftCost and justificationCost are the processor time that is charged for a draft and for each of its new proofs.
	draftCost         = 2 * time.Millisecond
	justificationCost = 2 * time.Millisecond
	// allowancePerMember covers a session's drafts and repeated proofs when faulty members force both.
	allowancePerMember = draftCost + 3*justificationCost
)

// draftLimits apply to the drafts beyond the allowance of an open session, and to those of other sessions.
var draftLimits = fairshare.Limits{TotalRate: 0.25, PeerRate: 0.1, Burst: time.Second}

// draftBudget bounds the work that another replica can request from a verifier.
type draftBudget struct {
	*Context
	meter *fairshare.Meter
	// spent holds, for each open session, the part of its allowance that each runner has used.
	spent map[protocol.SessionID]map[signature.PublicKey]time.Duration
}

func startDraftBudget(c *Context) *draftBudget {
	b := &draftBudget{c, fairshare.NewMeter(draftLimits),
		make(map[protocol.SessionID]map[signature.PublicKey]time.Duration)}
	machine.HandleEvent(c, func(machine.LedgerReplaced) { clear(b.spent) })
	machine.HandleEvent(c, func(event machine.Committed) {
		for _, result := range event.Results {
			if result.ClosedSession != nil {
				delete(b.spent, result.Session.ID)
			}
		}
	})
	return b
}

// admitDraft reports whether the latest draft of s may be verified now, and charges its runner.
func (b *draftBudget) admitDraft(s *verifiedSession) bool {
	cost := draftCost
	for index, justification := range s.justifications {
		check := s.inputs.Justifications[index]
		if justification != nil &&
			(check == nil || check.Justification != justification || check.Dealing.Dealing != s.dealings[index]) {
			cost += justificationCost
		}
	}
	if b.spent[s.SessionID] == nil && b.isOpen(s.Descriptor) {
		b.spent[s.SessionID] = make(map[signature.PublicKey]time.Duration)
	}
	allowance := time.Duration(b.Genesis.CommitteeSize) * allowancePerMember
	if spent := b.spent[s.SessionID]; spent != nil && spent[s.runner] < allowance {
		spent[s.runner] += cost
		return true
	}
	return b.meter.AdmitWork(s.runner, cost, b.Now())
}

func (b *draftBudget) isOpen(descriptor *protocol.Descriptor) bool {
	session, err := b.GetView().GetSession(descriptor.OpenIndex)
	return err == nil && session.ID == descriptor.SessionID && session.State == state.SessionOpen
}
