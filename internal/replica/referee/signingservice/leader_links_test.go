package signingservice_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// startClusterWithBlockedHolders cuts f+1 holders of the vault off from the leader alone, which keeps leading.
func startClusterWithBlockedHolders(t *testing.T) *fixture {
	f := startEnrolledCluster(t, refereetest.Options{OperatorCount: 12})
	leader, blocked := f.Leader.GetIdentityKey(), f.GetKey(f.Leader, "vault").Descriptor.Members[:2]
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == leader && protocol.FindIndex(blocked, m.From) != 0 ||
			m.From == leader && protocol.FindIndex(blocked, m.To) != 0
	}
	for _, holder := range blocked {
		f.Leader.HandleDisconnect(holder.SigningKey)
	}
	f.Loop.Advance(20 * time.Second)
	if !f.Leader.IsLeading() || f.Leader.GetView().Registry.Operators[blocked[0].Operator].IsUnavailable() {
		t.Fatal("the leader has handed over, or the ledger shows the holder offline")
	}
	return f
}

func TestHoldersThatOnlyTheLeaderLacksSignAndReshare(t *testing.T) {
	f := startClusterWithBlockedHolders(t)
	f.requireSignature(5 * time.Second)
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 10*time.Second))
	f.CreateKeys(f.Leader, 16)
}

func TestStatusNamesOperatorsThatOnlyTheLeaderLacks(t *testing.T) {
	f := startClusterWithBlockedHolders(t)
	name := f.Genesis.Operators[f.GetKey(f.Leader, "vault").Descriptor.Members[0].Operator].Name
	if problems := f.Leader.GetStatus().Problems; !slices.ContainsFunc(problems, func(problem status.Problem) bool {
		return problem.Severity == status.Degraded && strings.Contains(problem.Description, "2 online operators do not") &&
			strings.Contains(problem.Description, name)
	}) {
		t.Fatalf("the problems are %+v", problems)
	}
}

func TestKeyCheckCountsHoldersThatOnlyTheLeaderLacks(t *testing.T) {
	f := startClusterWithBlockedHolders(t)
	var result *machine.CheckResult
	f.Leader.CheckKey(f.GetOwner("vault"), nil, func(checked machine.CheckResult, err error) {
		f.RequireSuccess(err)
		result = &checked
	})
	f.WaitUntil("the check ends", 5*time.Second, func() bool { return result != nil })
	f.RequireEqual("the number of proofs", result.Proved.Count(), int(f.Genesis.CommitteeSize))
}

func TestDisputedReshareIncludesHoldersThatOnlyTheLeaderLacks(t *testing.T) {
	f := startClusterWithBlockedHolders(t)
	blockHolders, absent := f.Intercept, f.GetKey(f.Leader, "vault").Descriptor.Members[2].SigningKey
	f.Intercept = func(m *refereetest.Message) {
		blockHolders(m)
		m.IsDropped = m.IsDropped || m.From == absent && refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), time.Minute))
	f.RequireEqual("DisputedSessions", int(f.Leader.GetView().Counters.DisputedSessions), 1)
}
