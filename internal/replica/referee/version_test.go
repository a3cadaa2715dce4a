package referee_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestClusterOfAnEarlierVersionNamesTheUpgradeStep(t *testing.T) {
	for _, version := range []protocol.Version{protocol.VersionFullCheck, protocol.Version5} {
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
