package referee_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// redrawCluster has one key, and one operator that is not among its members.
type redrawCluster struct {
	*refereetest.Cluster
	members []record.EpochID
	request *record.RequestRedraw
}

func startRedrawCluster(t *testing.T) redrawCluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 11, CommitteeSize: 10, Threshold: 7,
		Settings: machine.Settings{LostAfter: 20 * time.Second, MinLiveHolders: 8}})
	createGenerations(c, 1, 1)
	key, tenant := c.GetKey(c.Leader, "0"), c.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: key.Record.PublicKey, TenantKey: tenant.Key}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(c.Genesis.ClusterID))
	return redrawCluster{c, key.Session.Members, request}
}

func (c redrawCluster) redrawKey() (result error) {
	isFinished := false
	c.Leader.RedrawKey(c.request, func(err error) { result, isFinished = err, true })
	c.WaitUntil("the redraw finishes", 30*time.Second, func() bool { return isFinished })
	return result
}

func (c redrawCluster) requireRedrawState(expected state.RedrawState) {
	c.Helper()
	view := c.Leader.GetView()
	vault := protocoltest.Require(view.FindVaultByPublicKey(c.request.PublicKey))
	state := protocoltest.Require(view.GetRedrawState(vault))
	c.RequireEqual("the redraw state", int(state), int(expected))
}

func (c redrawCluster) startRetirement() {
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[c.members[2].Operator].Name}))
}

func (c redrawCluster) waitForRetirement() {
	c.WaitUntil("the member is retired", 2*time.Minute, func() bool {
		return c.Leader.GetView().Registry.Operators[c.members[2].Operator].Status == state.StatusRetired
	})
}

func TestRedrawWithoutACommitteeIsRefusedAndChangesNothing(t *testing.T) {
	c := startRedrawCluster(t)
	loseOperators(c.Cluster, c.members[0].Operator, c.members[1].Operator)
	c.RequireRefusal(c.redrawKey(), refusal.TooFewOperators)
	c.requireRedrawState(state.RedrawNone)
	c.startRetirement()
	c.waitForRetirement()
}

func TestPendingRedrawWithoutACommitteeEnds(t *testing.T) {
	c := startRedrawCluster(t)
	c.Leader.RedrawKey(c.request, func(error) {})() // The record commits, but the canceled call opens no session.
	c.Loop.Advance(time.Second)
	loseOperators(c.Cluster, c.members[0].Operator, c.members[1].Operator)
	c.startRetirement()
	c.waitForRetirement()
	c.requireRedrawState(state.RedrawFailed)
	if members := c.GetKey(c.Leader, "0").Session.Members; !slices.Equal(members[3:], c.members[3:]) {
		t.Fatalf("the members are %v, expected the live holders of %v", members, c.members)
	}
	if refused := c.RequireRefusal(c.redrawKey(), refusal.Rejected); !strings.Contains(refused.Message, "keeps its") {
		t.Fatalf("the repeated request is refused with %q", refused.Message)
	}
}

func TestCompletedRedrawIsConfirmedWithoutACommittee(t *testing.T) {
	c := startRedrawCluster(t)
	c.RequireSuccess(c.redrawKey())
	loseOperators(c.Cluster, 0, 1)
	c.RequireSuccess(c.redrawKey())
}
