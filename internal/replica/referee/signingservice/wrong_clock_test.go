package signingservice_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestLeaderWithAWrongClockTakesTheBlameAndHandsOver(t *testing.T) {
	for _, offset := range []time.Duration{6 * time.Minute, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			wrong, index := f.Leader, slices.Index(f.Replicas, f.Leader)
			name := f.Genesis.Referees[index].Name
			f.ReplicaClockOffsets[index] = offset
			err := f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), time.Second)
			if refused := f.RequireRefusal(err, refusal.InProgress); !strings.Contains(refused.Message, name) {
				t.Errorf("the refusal %q does not name %s", refused.Message, name)
			}
			f.RequireEqual("the failure count", f.GetMetric(wrong, "referee_signature_failures_total"), 1)
			f.WaitUntil("the leader hands over", 3*time.Second, func() bool { return !wrong.IsLeading() })
			f.WaitForLeader()
			f.Loop.Advance(time.Second)
			f.requireSignature(time.Second)
			if problem := f.Leader.GetStatus().Problems[0]; problem.Node != name || problem.Remedy != "correct its clock" {
				t.Errorf("the first problem is %+v, expected the clock of %s", problem, name)
			}
		})
	}
}

func TestLeaderWithAWrongClockJudgesExpiriesByTheMedianClock(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			f.ReplicaClockOffsets[slices.Index(f.Replicas, f.Leader)] = offset
			expired := &record.SignedAction{Expiry: record.NewTimestamp(f.ReadWallClock().Add(-time.Second)),
				Action: &record.AddAuditor{Party: ledgertest.NewParty("late")}}
			expired.Approvals = ledgertest.SignAsQuorum(f.Genesis, expired.ComputeDigest(f.Genesis.ClusterID))
			isFinished := false
			f.Leader.SubmitAdminAction(expired, func(_ uint64, err error) {
				isFinished = true
				f.RequireRefusal(err, refusal.Rejected)
			})
			f.WaitUntil("the expired action finishes", time.Second, func() bool { return isFinished })
			f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
			f.submitRecord(f.newRequest(protocol.PurposeExport))
		})
	}
}
