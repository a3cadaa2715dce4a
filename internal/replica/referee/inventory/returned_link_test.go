package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func (f fixture) requireReplacement(replacedName, activeName string, timeout time.Duration) {
	f.Helper()
	f.WaitUntil("the link is recorded", timeout, func() bool { return f.checkActiveKey(activeName) == nil })
	view := f.Leader.GetView()
	linkTime := protocoltest.Require(view.GetRecord(view.GetRetentionEndIndex() - 1)).Time
	if !ledger.IsReturnedLinkTime(linkTime) {
		f.Fatalf("the link's time is %s, expected that of a returned link", linkTime)
	}
	publicKey := f.createKey("vault")
	f.RequireRefusal(f.signMessage(publicKey, replacedName), refusal.Rejected)
	f.RequireSuccess(f.signMessage(publicKey, activeName))
}

func TestOperatorsReturnALostLinkToTheServingLedger(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		for _, restartsNodes := range []bool{false, true} {
			t.Run(fmt.Sprintf("version %d, restart %t", version, restartsNodes), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{ProtocolVersion: version})
				backup := f.abandonReplacement()
				if restartsNodes {
					for id := range f.Operators {
						f.RestartOperator(protocol.OperatorID(id))
					}
					f.RestartReplica(f.Leader)
					f.WaitForLeader()
				}
				f.Intercept = nil
				f.requireReplacement("kept", "abandoned", 6*time.Second)
				f.Loop.Advance(6 * time.Second)
				reportCount := len(refereetest.ListSent[*message.LinkReport](f.Cluster))
				f.Loop.Advance(11 * time.Second)
				f.RequireEqual("the report count", len(refereetest.ListSent[*message.LinkReport](f.Cluster)), reportCount)
				f.recoverReferee(backup)
				f.RequireSuccess(f.checkActiveKey("abandoned"))
			})
		}
	}
}

func TestRepeatedEnrollmentRegainsItsLostLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.enrollKey("leaked")
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	f.abandonRecords(backup)
	f.Intercept = nil
	f.Loop.Advance(11 * time.Second)
	f.enrollKey("leaked")
	f.requireReplacement("leaked", "successor", 100*time.Millisecond)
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

func TestReplacedKeyIsInactiveBeforeAnOperatorReturnsTheLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.abandonReplacement()
	knownissue.Bug{Name: "lost-link-blocks-confirmed-spending-key"}.ExpectFailure(t, func() error {
		return f.checkActiveKey("abandoned")
	})
}
