package restorer_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// startAcknowledgement creates the key of vaultID on n, and starts the waits that precede the API's response. The
// result is set to the time at which they end.
func (f fixture) startAcknowledgement(n *referee.Node, vaultID string, isRead bool) (endTime *time.Duration) {
	f.Helper()
	f.RequireSuccess(f.WaitForCall(f.StartCreate(n, vaultID), 5*time.Second))
	endTime = new(time.Duration)
	index := f.GetKey(n, vaultID).Session.CloseIndex
	n.RequestCertification(index+1, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) {
		f.RequireSuccess(err)
		n.WaitForStoredShares([]uint64{index}, isRead, func(err error) {
			f.RequireSuccess(err)
			*endTime = f.Loop.Now()
		})
	})
	return endTime
}

// acknowledgeKey returns the public key as soon as n would acknowledge it, which must be within timeout of its issue.
func (f fixture) acknowledgeKey(n *referee.Node, vaultID string, timeout time.Duration) []byte {
	f.Helper()
	endTime := f.startAcknowledgement(n, vaultID, false)
	f.WaitUntil("the key is acknowledged", timeout, func() bool { return *endTime > 0 })
	return f.GetKey(n, vaultID).Record.PublicKey
}

// requireRescue cuts the power of the pool, destroys the replicas, and continues from backup.
func (f fixture) requireRescue(backup, publicKey []byte) {
	f.Helper()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	for id := range f.Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.DestroyReplicas()
	f.Intercept = nil
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if _, err := f.Leader.GetView().FindVaultByPublicKey(publicKey); err == nil {
		f.Fatal("the last resort has kept the key")
	}
	f.requireFirstGeneration(publicKey)
}

func (f fixture) requireFirstGeneration(publicKey []byte) {
	f.Helper()
	var shares []*operator.Share
	for _, exported := range f.ExportShares(publicKey) {
		for _, share := range append(exported.OtherGenerations, exported) {
			if share.Generation == 0 {
				shares = append(shares, share)
			}
		}
	}
	f.RequireSharing(shares, publicKey, 0, max(len(shares), int(f.Genesis.Threshold)))
}

func TestKeyIsExportableFromTheMomentOfItsAcknowledgement(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.acknowledgeKey(f.Leader, "earlier", time.Second) // Its batch starts each stream's pause.
	f.requireRescue(backup, f.acknowledgeKey(f.Followers[0], "vault", 20*refereetest.NetworkDelay))
}

func TestSilentReplicasNeitherWithholdSharesNorDelayEachKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, droppedCount := f.TakeBackup(), 0
	f.Loop.Advance(time.Second)
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.CertifiedOutcomeBatch](m) && m.From != f.Leader.GetIdentityKey() {
			m.IsDropped = true
			droppedCount++
		}
	}
	f.acknowledgeKey(f.Leader, "earlier", 200*time.Millisecond)
	publicKey := f.acknowledgeKey(f.Leader, "vault", 20*refereetest.NetworkDelay)
	if droppedCount < len(f.Operators) {
		t.Fatalf("%d batches were dropped, expected one of each operator", droppedCount)
	}
	f.requireRescue(backup, publicKey)
}

func TestMissingReceiptsDelayACreateUntilTheyArriveAndAReadOnlyOnce(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.ShareStorageReceipt](m) &&
			(m.From == f.Genesis.Operators[0].SigningKey || m.From == f.Genesis.Operators[1].SigningKey)
	}
	createTime := f.startAcknowledgement(f.Leader, "vault", false)
	readTime := f.startAcknowledgement(f.Leader, "vault", true)
	startTime := f.Loop.Now()
	f.Loop.Advance(time.Minute)
	if delay := *readTime - startTime; *createTime > 0 || delay < 2*time.Second || delay > 3*time.Second {
		t.Fatalf("the create ended at %v and the read after %v, expected never and after 2 s", *createTime, delay)
	}
	readTime = f.startAcknowledgement(f.Leader, "vault", true)
	f.WaitUntil("the second read ends", 20*refereetest.NetworkDelay, func() bool { return *readTime > 0 })
	f.Intercept = nil
	f.WaitUntil("the create ends", 10*time.Second, func() bool { return *createTime > 0 })
}

func TestReplicaWithoutLinksToTheMembersNeedsTheReceiptsOfTwoPeers(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	isolated, vouchingCount := f.Followers[0], 1
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.ShareStorageReceipt](m) && m.To == isolated.GetIdentityKey()
		for _, peer := range f.Followers[1:][:vouchingCount] {
			m.IsDropped = m.IsDropped && m.From != peer.GetIdentityKey()
		}
	}
	endTime := f.startAcknowledgement(isolated, "vault", false)
	if f.Loop.Advance(time.Minute); *endTime > 0 {
		t.Fatal("the receipt of one peer acknowledged the key")
	}
	vouchingCount = 2
	f.WaitUntil("the key is acknowledged", 10*time.Second, func() bool { return *endTime > 0 })
}

func TestLostKeyIsExportableAfterHalfOfItsMembersHaveReceivedAReshare(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	publicKey := f.acknowledgeKey(f.Leader, "vault", time.Second)
	f.Loop.Advance(time.Second)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) &&
			(m.To == f.Genesis.Operators[0].SigningKey || m.To == f.Genesis.Operators[1].SigningKey)
	}
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 5*time.Second))
	f.Loop.Advance(6 * time.Second)
	f.DestroyReplicas()
	resharedCount := 0
	for _, share := range f.ExportShares(publicKey) {
		resharedCount += int(share.Generation)
	}
	f.RequireEqual("the number of members with the reshare", resharedCount, 2)
	f.requireFirstGeneration(publicKey)
	f.requireRescue(backup, publicKey)
}

func TestRecordedBackupDeletesSupersededShares(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey := f.acknowledgeKey(f.Leader, "vault", time.Second)
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 5*time.Second))
	f.Loop.Advance(time.Second)
	f.TakeBackup()
	f.Loop.Advance(20 * time.Second)
	f.DestroyReplicas()
	shares := f.ExportShares(publicKey)
	f.RequireSharing(shares, publicKey, 1, len(f.Operators))
	for _, share := range shares {
		f.RequireEqual("the number of other generations", len(share.OtherGenerations), 0)
	}
}

func TestAcknowledgedKeyOfASessionThatIsOpenInTheBackupIsExportable(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.AcknowledgementSubmission](m) {
			m.Delay = 100 * time.Millisecond
		}
	}
	f.StartCreate(f.Leader, "late")
	f.WaitUntil("the session opens", time.Second, func() bool { return f.Leader.GetView().Counters.OpenSessions == 1 })
	f.requireRescue(f.TakeBackup(), f.acknowledgeKey(f.Leader, "late", time.Second))
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the number of aborted sessions", int(f.Leader.GetView().Counters.AbortedSessions), 1)
}
