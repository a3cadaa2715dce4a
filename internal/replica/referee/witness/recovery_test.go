package witness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRestoredEntriesAreWitnessedAgainBeforeReplicasServe(t *testing.T) {
	f := startFixture(t)
	f.Loop.Advance(time.Second)
	f.dropAcknowledgements(len(f.witnesses))
	restoredSize := f.commitEntry()
	f.Loop.Advance(100 * time.Millisecond)
	f.DestroyReplicas()
	fence := f.SignFence()
	for index := range 2 {
		protocoltest.Require(f.RestoreFromWitnesses(index, refereetest.RestoreSource{}, fence))
	}
	f.Sent = nil
	f.StartReplicas()
	f.Recover(recovery.Request{})
	recovered := f.Leader.GetView().GetLatestRecovery()
	if recovered.Size != restoredSize || recovered.CertifiedSize >= restoredSize {
		t.Fatalf("the recovery is %+v, expected size %d with an uncertified entry", recovered, restoredSize)
	}
	for _, n := range f.Replicas {
		if f.waitForResult(n.RequestReadBarrier) == nil || f.findSignedSize() > recovered.CertifiedSize {
			t.Fatalf("a replica serves or has signed size %d without witnesses in the new term", f.findSignedSize())
		}
	}
	f.Intercept = nil
	f.requireCertification(f.Replicas...)
	f.RequireSuccess(f.waitForResult(f.Leader.RequestReadBarrier))
	var startSizes []uint64
	for header := range f.groupPieces() {
		f.RequireEqual("the term of a segment", int(header.Term), int(recovered.RestartTerm))
		startSizes = append(startSizes, header.Start.Size)
	}
	f.RequireEqual("the start of the first segment", int(slices.Min(startSizes)), int(recovered.CertifiedSize))
}

func TestReplicaThatRestartsWithoutWitnessesServesCertifiedEntries(t *testing.T) {
	f := startFixture(t)
	certifiedSize := f.Leader.GetView().Size
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = slices.Contains(f.witnesses, m.From) }
	f.commitEntry()
	restarted := f.RestartReplica(f.Followers[0])
	f.Loop.Advance(2 * time.Second)
	f.RequireSuccess(f.waitForResult(restarted.RequestReadBarrier))
	f.RequireSuccess(f.certifySize(restarted, certifiedSize))
}

func TestPendingSegmentsAreSignedAgainAfterTheLeadersKeyIsReplaced(t *testing.T) {
	f := startFixture(t)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	f.commitEntry()
	f.Loop.Advance(100 * time.Millisecond)
	f.RequireEqual("the number of pending segments", len(f.groupPieces()), 1)
	name, key := f.Leader.GetStatus().Name, protocoltest.NewKey("replacement")
	f.RequireSuccess(f.SubmitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "vrf",
		protocol.Party{Name: name, Key: key.GetPublicKey()})))
	f.KeyFiles[name].SigningKey = key
	f.Loop.Advance(100 * time.Millisecond)
	restarted := f.RestartReplica(f.Leader) // It has no pending segment, so only the others may send pieces.
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) && m.From == restarted.GetIdentityKey()
	}
	f.WaitForLeader()
	f.requireCertification(f.Replicas...)
}

func TestAdmissionsAfterARecoveryDoNotStallWrites(t *testing.T) {
	for name, recoverLedger := range map[string]func(*refereetest.Cluster){
		"without a loss": func(c *refereetest.Cluster) { c.RecoverWithoutLoss(c.TakeBackup()) },
		"last resort":    func(c *refereetest.Cluster) { c.RestoreBackup(c.TakeBackup()); c.AcceptLoss() },
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			recoverLedger(c)
			c.Loop.Advance(time.Minute)
			var names []string
			for index := range 8 {
				names = append(names, fmt.Sprint("admitted-", index))
				admit := &record.Admit{Admission: ledgertest.NewAdmission(c.Genesis, names[index], names[index])}
				commitBody(c, admit.ProveTicket(c.Genesis.ClusterID, c.KeyFiles[c.Leader.GetStatus().Name].DeriveVRFKey()))
			}
			c.Loop.Advance(time.Second)
			for _, name := range names {
				c.StartOperator(name)
			}
			c.WaitUntil("the admitted operators are witnesses", 5*time.Second, func() bool {
				return len(c.Leader.GetView().GetWitnessSet().Members) == len(c.Operators)
			})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 3*time.Second))
			size := c.Leader.GetView().Size
			c.WaitUntil("the key is witnessed", 3*time.Second, func() bool {
				return c.Leader.GetStatus().Witnessing.WitnessedSize >= size
			})
		})
	}
}
