package referee_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

func TestClusterAtVersion1NamesTheUpgradeStep(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionFullCheck})
	refused := c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second), refusal.Rejected)
	problems := c.Leader.GetStatus().Problems
	if !strings.Contains(refused.Message, "set-protocol-version") || len(problems) != 1 ||
		problems[0].Description != refused.Message {
		t.Fatalf("the refusal is %q and the problems are %v, expected both to name the command", refused.Message, problems)
	}
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.VersionJointCheck}))
	c.CreateKeys(c.Leader, 1)
	c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.VersionFullCheck}), refusal.Rejected)
}

func TestVersion3RulesCannotBeDeactivated(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	before := c.Leader.GetView()
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.VersionJointCheck}), refusal.Rejected)
	if before.HasVersion3Rules() || !c.Leader.GetView().HasVersion3Rules() {
		t.Fatal("expected the rules of version 3 only after its selection")
	}
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), time.Second))
	c.RequireEqual("the version of the reshare", int(c.GetKey(c.Leader, "vault").Descriptor.Version), 3)
}

func TestVersionIsRefusedWhileANodeLacksIt(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: 2, Settings: machine.Settings{MaxVersion: 2}})
	refused := c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version3}), refusal.Rejected)
	if !strings.Contains(refused.Message, "not supported by referee-") {
		t.Fatalf("the refusal %q names no replica", refused.Message)
	}
}
