package signingservice_test

import (
	"crypto"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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

// The link follows more than a page of records, and only the last replica returns valid pages.
func TestHoldersCopyALinkFromAnotherReplicaIfTheirsForgesOrWithholds(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	key, opening, forgedCount := f.GetKey(f.Leader, "vault"), f.getOpening(), 0
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	for index := range 80 {
		f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", index))}))
	}
	f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, successor))
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && m.From != f.Genesis.Referees[4].Key {
			m.IsDropped = m.From == f.Genesis.Referees[0].Key
			page.Entries[0].Index += 1000
			forgedCount++
		}
	}
	f.Loop.Advance(30 * time.Second)
	if f.signOutsideLedger(key, credential, opening) || forgedCount == 0 {
		t.Errorf("the holders signed for the replaced key, or too few pages were forged: %d", forgedCount)
	}
	f.RequireSuccess(f.signWith(successor))
}

func TestHoldersStoreALinkWhosePagesArriveLate(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			key, opening, pageCount := f.GetKey(f.Leader, "vault"), f.getOpening(), 0
			f.Intercept = func(m *refereetest.Message) {
				if refereetest.HasType[*message.RetainedRecords](m) {
					m.Delay = delay
					pageCount++
				}
			}
			f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, successor))
			f.Loop.Advance(3 * delay)
			finalPageCount := pageCount
			f.Loop.Advance(time.Minute)
			if pageCount == 0 || pageCount != finalPageCount {
				t.Fatalf("%d pages were sent within three delays and %d later, expected some and none", finalPageCount,
					pageCount-finalPageCount)
			}
			if f.signOutsideLedger(key, credential, opening) {
				t.Error("the holders signed for the replaced key")
			}
		})
	}
}
