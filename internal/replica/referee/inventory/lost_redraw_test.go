package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const redrawClosingDelay = 35 * time.Second

// redrawKey returns the operators of the new committee.
func (f fixture) redrawKey(vaultID string) map[protocol.OperatorID]bool {
	f.Helper()
	key, tenant := f.GetKey(f.Leader, vaultID), f.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: key.Record.PublicKey, TenantKey: tenant.Key,
		Generation: key.Session.Generation}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(f.Genesis.ClusterID))
	f.commitTenantRecord(request)
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, key.Session.Generation), 10*time.Second))
	members := make(map[protocol.OperatorID]bool)
	for _, member := range f.GetKey(f.Leader, vaultID).Session.Members {
		members[member.Operator] = true
	}
	return members
}

// loseRedraw restores a key whose lost committee has an operator that only an earlier committee of the ledger has.
func loseRedraw(t *testing.T) (f fixture, publicKey []byte, lostGeneration uint32) {
	f = startFixture(t, refereetest.Options{OperatorCount: 7,
		Settings: machine.Settings{ClosingDelay: redrawClosingDelay}})
	publicKey = f.createKey("vault")
	var recorded map[protocol.OperatorID]bool
	for everMembers := make(map[protocol.OperatorID]bool); len(everMembers) < len(f.Operators); {
		recorded = f.redrawKey("vault")
		for id := range recorded {
			everMembers[id] = true
		}
	}
	backup := f.TakeBackup()
	for hasFormerMember := false; !hasFormerMember; {
		for id := range f.redrawKey("vault") {
			hasFormerMember = hasFormerMember || !recorded[id]
		}
	}
	lostGeneration = f.GetKey(f.Leader, "vault").Session.Generation
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
	return f, publicKey, lostGeneration
}

func (f fixture) exportAllGenerations(publicKey []byte) (shares []*operator.Share) {
	for _, share := range f.ExportShares(publicKey) {
		shares = append(append(shares, share), share.OtherGenerations...)
	}
	return shares
}

func TestReplayKeepsTheSharesOfALostRedraw(t *testing.T) {
	f, publicKey, lostGeneration := loseRedraw(t)
	for _, isRestarted := range []bool{false, true} {
		for id, n := range f.Operators {
			n.ReplayOutcomes(false)
			if isRestarted {
				f.RestartOperator(protocol.OperatorID(id))
			}
		}
		f.Loop.Advance(time.Minute)
		f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)
	}

	// A reshare after the replay shows the ledger's holders that their generation is usable.
	holders := f.GetKey(f.Leader, "vault").Session.Members
	f.redrawKey("vault")
	f.Loop.Advance(time.Minute)
	for _, holder := range holders {
		f.RequireEqual("the count of a holder's unconfirmed shares", f.countUnconfirmedShares(holder.Operator, publicKey), 0)
	}
}

func (f fixture) countUnconfirmedShares(id protocol.OperatorID, publicKey []byte) (shareCount int) {
	isFinished := false
	f.Operators[id].ExportShare(publicKey, func(share *operator.Share, _ error) {
		if isFinished = true; share != nil && share.IsUnconfirmed {
			shareCount++
		}
		if share != nil {
			shareCount += len(share.OtherGenerations)
		}
	})
	f.WaitUntil("the export finishes", time.Minute, func() bool { return isFinished })
	return shareCount
}

func TestRotationErasesTheLostRedrawOfAClosedVault(t *testing.T) {
	f, publicKey, lostGeneration := loseRedraw(t)
	f.requestClosing(publicKey, false)
	f.WaitUntil("the vault is closed", 2*redrawClosingDelay,
		func() bool { return f.getVaultState("vault") == ledger.VaultClosed })
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)

	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(15 * time.Second)
	f.TakeBackup()
	f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
	f.RequireEqual("the count of exported shares", len(f.exportAllGenerations(publicKey)), 0)
}
