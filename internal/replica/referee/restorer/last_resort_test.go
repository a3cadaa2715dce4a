package restorer_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

func TestRecoveryAbortsTheOpenSessionsOfTheBackup(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, lost := createKeyDuringBackup(f.Cluster)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	if counters := f.Leader.GetView().Counters; counters.Keys != 0 || counters.AbortedSessions != 1 {
		t.Fatalf("the counters are %+v, expected no key and 1 aborted session", counters)
	}
	if publicKey := f.createKey("late"); bytes.Equal(publicKey, lost) {
		t.Fatalf("the vault has the lost key %x, expected another", lost)
	}
}

func TestSessionAtTheIndexOfALostOneIssuesAnotherKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	for range 10 {
		f.TakeBackup()
	}
	lost := f.createKey("vault")
	openIndex := f.GetKey(f.Leader, "vault").Session.OpenIndex
	f.RestoreBackup(backup)
	f.AcceptLoss()
	for f.Leader.GetView().Size < openIndex {
		f.TakeBackup()
	}
	publicKey := f.createKey("vault")
	f.RequireEqual("the open index", int(f.GetKey(f.Leader, "vault").Session.OpenIndex), int(openIndex))
	if bytes.Equal(publicKey, lost) {
		t.Fatalf("the vault has the lost key %x, expected another", lost)
	}
	f.RequireSharing(f.ExportShares(lost), lost, 0, len(f.Operators))
}

// The last resort loses the cancellation, so only the record of the recovery can prevent the activation.
func TestRestoreDoesNotActivateACanceledSpendingKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, enroll := f.createKey("vault"), f.enrollKey("canceled")
	f.Loop.Advance(5 * time.Second)
	backup := f.TakeBackup()
	f.commitTenantRecord(&record.CancelEnrollment{ID: enroll.ID, Signature: *ledgertest.SignDigest(deriveSigner(f.tenant),
		enroll.ID.ComputeCancellationDigest(f.Genesis.ClusterID))})
	f.WallClockOffset = protocol.DefaultEnrollmentDelay
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if f.signMessage(publicKey, "canceled") == nil {
		t.Error("the holders signed for the canceled spending key")
	}
	f.enrollKey("next")
	f.Loop.Advance(5 * time.Second)
	f.WallClockOffset += protocol.DefaultEnrollmentDelay
	f.Loop.Advance(5 * time.Second)
	f.RequireSuccess(f.signMessage(publicKey, "next"))
}

func TestLostRequestsNeitherCloseNorReopenAVault(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	commitRequest := func(isReopening bool) *record.RequestClosing {
		request := ledgertest.NewClosingRequest(f.Leader.GetView(), publicKey, f.tenant, isReopening,
			f.ReadWallClock().Add(time.Hour))
		f.commitTenantRecord(request)
		return request
	}
	closing, reopening := commitRequest(false), commitRequest(true)
	for range 2 { // The second recovery loses the requests that follow the first.
		f.RestoreBackup(backup)
		f.AcceptLoss()
		f.requireRejection(closing, state.ErrStale)
		closing = commitRequest(false)
		f.requireRejection(reopening, state.ErrStale)
		reopening = commitRequest(true)
	}
}

func TestMembersReturnToTheLedgersGeneration(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	backup, publicKey := c.TakeBackup(), c.GetKey(c.Leader, "vault").Record.PublicKey
	for generation := range uint32(2) {
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", generation), 5*time.Second))
	}
	c.Loop.Advance(3 * time.Second)
	c.RestoreBackup(backup)
	c.AcceptLoss()
	for _, isRefereeDown := range []bool{false, true} {
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = isRefereeDown }
		shares := c.ExportShares(publicKey)
		c.RequireEqual("the exported share count", len(shares), 4)
		c.RequireSharing(shares, publicKey, 0, 4)
		if shares[0].IsUnconfirmed != isRefereeDown {
			t.Fatalf("IsUnconfirmed is %t, expected %t", shares[0].IsUnconfirmed, isRefereeDown)
		}
	}
}

func TestHoldersThatJoinedInALostReshareExportIt(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, lostGeneration := f.loseHolderReplacements()
	f.createKey("later")
	for _, isRefereeDown := range []bool{false, true} {
		f.Intercept = func(m *refereetest.Message) { m.IsDropped = isRefereeDown }
		var shares []*operator.Share
		for _, share := range f.ExportShares(publicKey) {
			shares = append(append(shares, share), share.OtherGenerations...)
		}
		f.RequireSharing(shares, publicKey, lostGeneration, 4)
		if slices.ContainsFunc(shares, func(s *operator.Share) bool { return s.Generation > 0 && !s.IsUnconfirmed }) {
			t.Error("IsUnconfirmed is false for a share of a lost generation")
		}
	}
}

func TestRetiredOperatorKeepsTheReshareOfALostKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	backup, publicKey := f.TakeBackup(), f.createKey("vault")
	retired := f.retireLostMember(backup)
	f.createKey("vault")
	f.redrawKey("vault")
	f.requireRetiredShare(retired, publicKey, 1)
	if status := f.Operators[retired].GetStatus(); !status.FinalErasureCertified || !status.KeyFileNeeded {
		t.Fatalf("the status is %+v, expected FinalErasureCertified and KeyFileNeeded", status)
	}
}

func TestRotationErasesTheLostRedrawOfAClosedVault(t *testing.T) {
	f, publicKey, lostGeneration := loseRedraw(t)
	f.requestClosing(publicKey, false)
	f.WaitUntil("the vault is closed", 2*redrawClosingDelay,
		func() bool { return f.getVaultState("vault") == state.VaultClosed })
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, lostGeneration, 4)

	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(15 * time.Second)
	f.TakeBackup()
	f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
	f.RequireEqual("the count of exported shares", len(f.exportAllGenerations(publicKey)), 0)
}

func TestLeaderRecordsNoForgedLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("kept")
	chain := protocoltest.Require(f.Leader.GetView().GetEnrollment(f.tenant)).Chain
	forged := ledgertest.ExtendChain(f.Genesis.ClusterID, *chain, deriveSigner("forged"), deriveSigner("kept"))
	for _, replica := range f.Genesis.Referees {
		f.SendMessage(f.Genesis.Operators[0].SigningKey, replica.Key, &message.LinkReport{Links: []message.ReportedLink{
			{RootDigest: chain.Root.ComputeDigest(f.Genesis.ClusterID), Link: *forged.Latest}}})
	}
	f.Loop.Advance(time.Second)
	f.RequireEqual("the receipt count", len(refereetest.ListSent[*message.LinkReceipt](f.Cluster)), 1)
	f.RequireSuccess(f.checkActiveKey("kept"))
}

func TestLostExemptionDoesNotApplyToAnotherKeyAtItsLedgerIndex(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	padLedger := func() { // The records that follow the last resort take the ledger indices before that size.
		for f.Leader.GetView().Size < 20 {
			f.TakeBackup()
		}
	}
	padLedger()
	// The exemption of a superseded generation needs no retirement.
	createSupersededKey := func(vaultID string) (issueIndex uint64) {
		f.createKey(vaultID)
		issueIndex = f.GetKey(f.Leader, vaultID).Session.CloseIndex
		f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), 10*time.Second))
		return issueIndex
	}
	index := createSupersededKey("lost")
	exemption := ledgertest.NewExemption(f.Leader.GetView(), index)
	f.commitAction(exemption)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	padLedger()
	f.RequireEqual("the ledger index of the other key", int(createSupersededKey("other")), int(index))
	for _, action := range []record.Action{exemption, &record.ExemptKeys{IssueIndices: []uint64{index}}} {
		f.requireRejection(ledgertest.SignCurrentAction(f.Genesis.GetAuthority(), action), state.ErrInvalid)
	}
	f.commitAction(ledgertest.NewExemption(f.Leader.GetView(), index))
}

func TestExemptionCoversOnlyTheKeysOfItsCheckpoint(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	earlier := f.Leader.GetView()
	f.createKey("vault")
	exemption := ledgertest.NewExemption(earlier, f.GetKey(f.Leader, "vault").Session.CloseIndex)
	f.requireRejection(ledgertest.SignCurrentAction(f.Genesis.GetAuthority(), exemption), state.ErrUnknownTarget)
}

func TestSuspensionOfALostVaultOutlastsRestartsAndRecursAtEachLastResort(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("restored")
	backup := f.TakeBackup()
	f.createKey("lost")
	for range 2 {
		f.RestoreBackup(backup)
		f.AcceptLossAsAdministrators()
		f.RestartAllReplicas()
		f.WaitForLeader()
		f.Loop.Advance(10 * time.Second)
		for index, n := range f.Replicas {
			err := f.WaitForCall(f.StartCreate(n, "lost"), 10*time.Second)
			if err == nil || !strings.Contains(err.Error(), "keyforge key reconcile") {
				t.Fatalf("a create for the lost vault at replica %d yields %v, expected the suspension", index, err)
			}
		}
		f.createKey("restored")
		f.AcceptLossAsTenant()
		f.createKey("lost")
	}
}

func TestStatusNamesTheOperatorsThatAwaitAReset(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.createKey("lost")
	f.RestoreBackup(backup)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.WaitForLeader()
	f.Loop.Advance(segment.LeaseWait + 3*message.ForkNoticeInterval)
	findProblem := func() *status.Problem {
		for _, problem := range f.Leader.GetStatus().Problems {
			if strings.Contains(problem.Description, "4 operators have stopped at a fork of the ledger or at lost entries: ") {
				return &problem
			}
		}
		return nil
	}
	if problem := findProblem(); problem == nil || problem.Severity != status.Blocking ||
		!strings.Contains(problem.Description, f.Genesis.Operators[0].Name) {
		t.Fatalf("the problems are %+v, expected a blocking one that names the halted operators",
			f.Leader.GetStatus().Problems)
	}
	f.ResetOperators()
	if problem := findProblem(); problem != nil {
		t.Fatalf("the problem remains after the resets: %+v", problem)
	}
	f.AcceptLossAsTenant()
	f.createKey("later")
}
