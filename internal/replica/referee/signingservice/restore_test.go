package signingservice_test

import (
	"crypto"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var successor = protocoltest.NewKey("successor").GetSigner()

func (f *fixture) signWith(signer crypto.Signer) error {
	request := f.newRequest(protocol.PurposeSign)
	request.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, signer, request.Authorization)
	return f.WaitForCall(f.startSignature(request), time.Minute)
}

// The successor never signs here, so the holders know the link only from the record that they retain.
func TestReplacedKeyObtainsNoSignatureEvenWithFiveReplicaKeys(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	key, opening := f.GetKey(f.Leader, "vault"), f.getOpening()
	f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, successor))
	f.Loop.Advance(100 * time.Millisecond)
	if f.signOutsideLedger(key, credential, opening) {
		t.Error("the holders signed for the replaced key, under the chain from before its replacement")
	}
}

func TestReplacedSpendingKeyDoesNotSignAfterARestore(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, successor))
	f.Loop.Advance(time.Second)
	f.RecoverWithoutLoss(backup)
	f.RequireRefusal(f.signWith(credential), refusal.Rejected)
	f.RequireSuccess(f.signWith(successor))
}

// The backup precedes the tenant's chain and the reshare that pinned its key.
func TestKeyStaysPinnedAfterARestoreOfItsUnpinnedGeneration(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	backup := f.TakeBackup()
	f.enrollAndEndDelay()
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 5*time.Second))
	f.Loop.Advance(time.Second)
	f.RecoverWithoutLoss(backup)
	f.RequireEqual("the number of pinned keys", int(f.Leader.GetView().Counters.PinnedKeys), 1)
	f.requireOnlyTenantSigns(f.GetKey(f.Leader, "vault"))
	f.requireSignature(time.Second)
}
