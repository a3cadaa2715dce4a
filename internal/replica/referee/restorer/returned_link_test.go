package restorer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// loseReplacement replaces the spending key by "successor", and loses that record in a last resort from backup.
// No operator's report of the link arrives until the caller clears Intercept.
func (f fixture) loseReplacement(backup []byte) {
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LinkReport](m) }
	f.RestoreBackup(backup)
	f.AcceptLoss()
}

// startWithLostReplacement returns a cluster whose ledger has the replaced key "leaked" as the active one.
func startWithLostReplacement(t *testing.T) fixture {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("leaked")
	f.loseReplacement(f.TakeBackup())
	f.RequireSuccess(f.checkActiveKey("leaked"))
	return f
}

func (f fixture) requireReturnedLink(timeout time.Duration) {
	f.Helper()
	f.WaitUntil("the link is recorded", timeout, func() bool { return f.checkActiveKey("successor") == nil })
	view := f.Leader.GetView()
	body := protocoltest.Require(view.GetRecord(view.GetRetentionEndIndex() - 1)).Body
	if link, isLink := body.(*record.ExtendChain); !isLink || !link.IsReturned {
		f.Fatalf("the last retained record is %+v, expected a returned link", body)
	}
	publicKey := f.createKey("vault")
	f.RequireRefusal(f.signMessage(publicKey, "leaked"), refusal.Rejected)
	f.RequireSuccess(f.signMessage(publicKey, "successor"))
}

func TestOperatorsReturnALostLinkToTheServingLedger(t *testing.T) {
	for _, restartsNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsNodes=", restartsNodes), func(t *testing.T) {
			f := startWithLostReplacement(t)
			if restartsNodes {
				for id := range f.Operators {
					f.RestartOperator(protocol.OperatorID(id))
				}
				f.RestartReplica(f.Leader)
				f.WaitForLeader()
			}
			f.Intercept = nil
			f.requireReturnedLink(6 * time.Second)
			f.Loop.Advance(6 * time.Second)
			reportCount := len(refereetest.ListSent[*message.LinkReport](f.Cluster))
			f.Loop.Advance(11 * time.Second)
			f.RequireEqual("the report count", len(refereetest.ListSent[*message.LinkReport](f.Cluster)), reportCount)
		})
	}
}

func TestHaltedOperatorsReturnALostLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("leaked")
	backup := f.TakeBackup()
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	f.createKey("lost")
	f.RestoreBackup(backup)
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.WaitForLeader()
	f.Loop.Advance(time.Minute)
	f.WaitUntil("the link is recorded", 6*time.Second, func() bool { return f.checkActiveKey("successor") == nil })
	for id, n := range f.Operators {
		if !n.GetStatus().NeedsReset {
			t.Errorf("operator %d is not halted", id)
		}
	}
	f.ResetOperators()
	f.AcceptLossAsTenant()
	f.RequireSuccess(f.signMessage(f.createKey("vault"), "successor"))
}

func TestHoldersRefuseAReplacedKeyWhileTheLedgerLacksItsLink(t *testing.T) {
	f := startWithLostReplacement(t)
	publicKey := f.createKey("vault")
	f.RequireRefusal(f.signMessage(publicKey, "leaked"), refusal.InProgress)
	f.RequireEqual("the nonce count", len(refereetest.ListSent[*message.NonceResponse](f.Cluster)), 0)
	f.Intercept = nil
	f.requireReturnedLink(6 * time.Second)
}

func TestRepeatedEnrollmentRegainsItsLostLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.enrollKey("leaked")
	f.loseReplacement(backup)
	f.Intercept = nil
	f.Loop.Advance(11 * time.Second)
	f.enrollKey("leaked")
	f.requireReturnedLink(100 * time.Millisecond)
}

func TestConfirmationOutranksALostLink(t *testing.T) {
	f := startWithLostReplacement(t)
	// Client.ReplaceSpendingKey signs such a link for the active key after a last resort.
	link := ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("leaked")) // It has the lost link's sequence.
	link.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, link.Chain, deriveSigner("leaked"),
		ledgertest.GetRecoveryKey(f.tenant))
	f.commitTenantRecord(link)
	f.Intercept = nil
	f.Loop.Advance(11 * time.Second)
	f.RequireSuccess(f.checkActiveKey("leaked"))
	f.RequireSuccess(f.signMessage(f.createKey("vault"), "leaked"))
}

func TestAuditListingSinceTheLastPollHasAReturnedLink(t *testing.T) {
	f := startWithLostReplacement(t)
	f.Loop.Advance(time.Second)
	filter := &auditlog.Filter{Tenant: f.tenant, IncludesEnrollments: true,
		Since: f.ReadWallClock().Truncate(time.Millisecond)}
	f.Intercept = nil
	f.WaitUntil("the link is recorded", 6*time.Second, func() bool { return f.checkActiveKey("successor") == nil })
	events, _, err := f.Leader.GetView().ListAuditEvents(filter, 0, 10)
	if err != nil || len(events) != 1 || events[0].Kind != auditlog.KindReplacement {
		t.Fatalf("the listing has %d events and error %v, expected one replacement", len(events), err)
	}
}
