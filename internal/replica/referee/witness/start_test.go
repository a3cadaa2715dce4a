package witness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// modifyHeadReports applies modify to the reports of the first count witnesses.
func (f *fixture) modifyHeadReports(count int, modify func(*refereetest.Message, *message.HeadReport)) {
	f.Intercept = func(m *refereetest.Message) {
		if report, isReport := m.Content.(*message.HeadReport); isReport && slices.Contains(f.witnesses[:count], m.From) {
			modify(m, report)
		}
	}
}

func TestRestartedReplicasNeedAQuorumOfConsistentHeads(t *testing.T) {
	for name, modify := range map[string]func(*refereetest.Message, *message.HeadReport){
		"absent":      func(m *refereetest.Message, _ *message.HeadReport) { m.IsDropped = true },
		"larger":      func(_ *refereetest.Message, report *message.HeadReport) { report.Head.Size += 1000 },
		"conflicting": func(_ *refereetest.Message, report *message.HeadReport) { report.Head.Root[0]++ },
		"unsolicited": func(_ *refereetest.Message, report *message.HeadReport) { report.Nonce = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			toleratedCount := f.quorum.WitnessCount - f.quorum.AcknowledgementCount
			f.modifyHeadReports(toleratedCount+1, modify)
			f.RestartAllReplicas()
			f.Sent = nil
			f.WaitForLeader()
			for _, n := range f.Replicas {
				if f.waitForResult(n.RequestReadBarrier) == nil || f.certifySize(n, 1) == nil || n.GetStatus().IsReady() {
					t.Fatalf("an unchecked replica serves, with the problems %v", n.GetStatus().Problems)
				}
			}
			f.RequireEqual("the largest signed size", int(f.findSignedSize()), 0)
			f.modifyHeadReports(toleratedCount, modify)
			f.requireCertification(f.Replicas...)
			f.RequireSuccess(f.waitForResult(f.Leader.RequestReadBarrier))
		})
	}
}

func TestRestartedReplicaWithoutWitnessesNeedsTwoCheckedPeers(t *testing.T) {
	f := startFixture(t)
	checkedPeers := []signature.PublicKey{f.Leader.GetIdentityKey()}
	f.Intercept = func(m *refereetest.Message) {
		if prefix, isPrefix := m.Content.(*message.WitnessedPrefix); isPrefix {
			prefix.IsCurrent = slices.Contains(checkedPeers, m.From)
		}
		m.IsDropped = refereetest.HasType[*message.HeadReport](m)
	}
	restarted := f.RestartReplica(f.Followers[0])
	f.Loop.Advance(2 * time.Second)
	// The peers also relay their certified checkpoint, which anybody could replay.
	if f.certifySize(restarted, 1) == nil || f.waitForResult(restarted.RequestReadBarrier) == nil {
		t.Fatal("one peer has passed the check of a restarted replica")
	}
	checkedPeers = append(checkedPeers, f.Followers[1].GetIdentityKey())
	f.requireCertification(restarted)
	f.RequireSuccess(f.waitForResult(restarted.RequestReadBarrier))
}

func TestReadsStopOnceACorrectWitnessReportsALaterTerm(t *testing.T) {
	f := startFixture(t)
	raiseTerm := func(_ *refereetest.Message, report *message.HeadReport) { report.Term++ }
	f.modifyHeadReports(f.quorum.FaultCount, raiseTerm)
	f.Loop.Advance(6 * time.Second)
	witnessing := f.Leader.GetStatus().Witnessing
	if witnessing.CountHealthy() != 5 || witnessing.Members[0].Health != status.WitnessFenced {
		t.Fatalf("the witnesses are %+v, expected two fenced ones", witnessing.Members)
	}
	f.CreateKeys(f.Leader, 1)
	f.RequireSuccess(f.waitForResult(f.Leader.RequestReadBarrier))

	f.modifyHeadReports(f.quorum.FaultCount+1, raiseTerm)
	f.Loop.Advance(6 * time.Second)
	for _, n := range f.Replicas {
		f.RequireRefusal(f.waitForResult(n.RequestReadBarrier), refusal.NoQuorum)
		if !hasProblem(n, "have fenced") {
			t.Fatalf("a fenced replica has the problems %v", n.GetStatus().Problems)
		}
	}
}
