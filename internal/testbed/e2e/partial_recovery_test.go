//go:build linux

package e2e

import (
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// Two replicas keep running, and the administrators' request reaches only two of the three with empty disks.
func TestReplicaThatMissesARecoveryReceivesItFromItsPeers(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	referees := c.ListNodes(cluster.RoleReferee)
	key := protocoltest.Require(c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{}))
	requireValidShares(t, ctx, c, key)
	keyLedgerSize := protocoltest.Require(c.Administrator.GetStatus(ctx)).GetLedgerSize()
	waitForStatus := func(endpoint int, minLedgerSize uint64) *keyforgev1.GetStatusResponse {
		for ; ; time.Sleep(100 * time.Millisecond) {
			requireNoError(t, ctx.Err())
			if status, _ := c.Administrator.GetReplicaStatus(ctx, endpoint); status.GetLedgerSize() >= minLedgerSize {
				return status
			}
		}
	}
	waitForStatus(0, keyLedgerSize)
	requireNoError(t, c.KillNodes(referees[2:]))
	for _, node := range referees[2:] {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, c.RestartNodes(referees[2:]))

	action := &record.RecoverReferee{RestartTerm: record.ChooseRestartTerm(time.Now(), 0)}
	for endpoint := range referees {
		status := waitForStatus(endpoint, 1)
		action.Nonces = append(action.Nonces, status.GetRecoveryNonce())
		if status.GetLedgerSize() > action.Size {
			action.Size = status.GetLedgerSize()
			requireNoError(t, action.Root.UnmarshalText([]byte(status.GetLedgerRoot())))
		}
	}
	profile := protocoltest.Require(config.LoadProfile(c.GetProfilePath()))
	change := administration.NewAction(&record.SignedAction{Action: action,
		Expiry: record.NewTimestamp(time.Now().Add(time.Hour))})
	proposal := administration.NewProposal(protocoltest.Require(config.LoadGenesis(profile.Genesis)),
		[]*administration.Change{change})
	requireNoError(t, proposal.Approve(protocoltest.Require(identity.ReadPrivateKey(profile.PrivateKey))))
	request := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(change.GetSignedAction())}
	for endpoint := range referees[:4] {
		requireNoError(t, c.Administrator.RecoverReplica(ctx, endpoint, request))
	}

	waitForOutput(t, ctx, c, key.VaultID, "key", "reconcile", "--accept-loss")
	requireNoError(t, c.Administrator.ResetCheckpoint())
	requireNoError(t, c.Administrator.RecoverReplica(ctx, 4, request)) // The late request is a repetition.
	requireServiceResumes(t, ctx, c, key)
}
