package referee_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestClusterOfAnEarlierVersionNamesTheUpgradeStep(t *testing.T) {
	for _, version := range []protocol.Version{protocol.VersionFullCheck, protocol.VersionJointCheck} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: version})
			refused := c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second), refusal.Rejected)
			problems := c.Leader.GetStatus().Problems
			if !strings.Contains(refused.Message, "set-protocol-version") || len(problems) != 1 ||
				problems[0].Description != refused.Message {
				t.Fatalf("the refusal is %q and the problems are %v, expected both to name the command", refused.Message, problems)
			}
			c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
			c.CreateKeys(c.Leader, 1)
			c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: version}), refusal.Rejected)
		})
	}
}

func TestOpenSessionOfVersion2IsAbortedAndItsVaultKeepsItsHash(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	owner := c.GetOwner("vault")
	open := &record.Open{VaultHash: protocoltest.Require(c.Leader.GetView().ComputeVaultHash(owner)), Curve: group.Ed25519}
	command := ledger.NewCommand(c.ReadWallClock(), open)
	command.Owner = &owner
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	c.Loop.Advance(time.Second)
	c.RestartReplica(c.Leader)
	c.Loop.Advance(10 * time.Second)
	c.WaitForLeader()
	c.RequireEqual("the number of aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 1)
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	if key := c.GetKey(c.Leader, "vault"); key.Session.VaultHash != open.VaultHash {
		t.Errorf("the vault hash is %s, expected %s", key.Session.VaultHash, open.VaultHash)
	}
}

func TestVersion4RulesCannotBeDeactivatedAndApplyToEarlierKeys(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	before := c.Leader.GetView()
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version4}))
	c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version3}), refusal.Rejected)
	if before.HasVersion4Rules() || !c.Leader.GetView().HasVersion4Rules() {
		t.Fatal("expected the rules of version 4 only after its selection")
	}
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), time.Second))
	c.RequireEqual("the version of the reshare", int(c.GetKey(c.Leader, "vault").Descriptor.Version), 4)
}

// The create is planned at version 3, and its record follows that of the selection.
func TestCreateDuringTheSelectionOfVersion4Succeeds(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(3 * time.Second)
	selection := &record.SignedAction{Expiry: record.NewTimestamp(c.ReadWallClock().Add(time.Hour)),
		Action: &record.SetProtocolVersion{Version: protocol.Version4}}
	selection.Approvals = ledgertest.SignAsQuorum(c.Genesis, selection.ComputeDigest(c.Genesis.ClusterID))
	c.Leader.SubmitAdminAction(selection, func(_ uint64, err error) { c.RequireSuccess(err) })
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	c.RequireEqual("the version of the key", int(c.GetKey(c.Leader, "vault").Descriptor.Version), 4)
}

func TestVersionIsRefusedWhileANodeLacksIt(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: 3, Settings: machine.Settings{MaxVersion: 3}})
	refused := c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version4}), refusal.Rejected)
	if !strings.Contains(refused.Message, "not supported by referee-") {
		t.Fatalf("the refusal %q names no replica", refused.Message)
	}
}
