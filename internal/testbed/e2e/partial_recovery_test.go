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
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// The administrators' request reaches only two of the three with empty disks.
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
	l := newLifecycle(ctx, t, c)
	l.destroyReplicas()
	protocoltest.Require(l.restoreReplicas(l.signFence()))
	requireNoError(t, c.RestartNodes(referees))

	marker := waitForStatus(0, keyLedgerSize).GetRecoveryMarker()
	action := &record.RecoverLedger{RestartTerm: marker.GetRestartTerm(), Size: marker.GetLedgerSize(),
		CertifiedSize: marker.GetCertifiedSize()}
	requireNoError(t, action.Root.UnmarshalText([]byte(marker.GetLedgerRoot())))
	for endpoint := range referees {
		action.Nonces = append(action.Nonces, waitForStatus(endpoint, 1).GetRecoveryNonce())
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

	l.waitUntil(func() error {
		_, err := c.Administrator.GetKey(ctx, key.VaultID)
		return err
	})
	requireNoError(t, c.Administrator.RecoverReplica(ctx, 4, request)) // The late request is a repetition.
	requireServiceResumes(t, ctx, c, key)
}
