package worker

import (
	"maps"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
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

// draftBudget bounds the work that another replica and its workers can request from a verifier.
type draftBudget struct {
	*Config
	meter *fairshare.Meter
	// spent holds, by the open index of each open session, the part of its allowance that each replica has used.
	spent map[uint64]*[protocol.RefereeCount]time.Duration
}

func newDraftBudget(config *Config) *draftBudget {
	return &draftBudget{config, fairshare.NewMeter(draftLimits), make(map[uint64]*[protocol.RefereeCount]time.Duration)}
}

// admitDraft reports whether the latest request of s may be verified now, and charges its runner's replica.
func (b *draftBudget) admitDraft(s *verifiedSession) bool {
	cost := draftCost
	for index, justification := range s.justifications {
		check := s.inputs.Justifications[index]
		if justification != nil &&
			(check == nil || check.Justification != justification || check.Dealing.Dealing != s.dealings[index]) {
			cost += justificationCost
		}
	}
	if b.spent[s.OpenIndex] == nil && b.Host.GetSessionState(s.OpenIndex) == SessionOpen {
		b.spent[s.OpenIndex] = new([protocol.RefereeCount]time.Duration)
	}
	allowance := time.Duration(b.Genesis.CommitteeSize) * allowancePerMember
	if spent := b.spent[s.OpenIndex]; spent != nil && spent[s.runner] < allowance {
		spent[s.runner] += cost
		return true
	}
	return b.meter.AdmitWork(b.Genesis.Referees[s.runner].Key, cost, b.Loop.Now())
}

func (b *draftBudget) removeClosedSessions() {
	maps.DeleteFunc(b.spent, func(openIndex uint64, _ *[protocol.RefereeCount]time.Duration) bool {
		return b.Host.GetSessionState(openIndex) != SessionOpen
	})
}
