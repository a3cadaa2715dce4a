package signingservice_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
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

func TestLeaderJudgesNoExpiryWithAnUnconfirmedClock(t *testing.T) {
	for name, test := range map[string]struct {
		offset, sampleAge time.Duration
		dropsSamples      bool
	}{
		"a fast clock": {offset: 2 * time.Hour}, "a slow clock": {offset: -2 * time.Hour},
		"a slow clock without samples": {offset: -2 * time.Hour, dropsSamples: true},
		"samples from before a pause":  {sampleAge: 68 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			index := slices.Index(f.Replicas, f.Leader)
			sampleCount := 0
			f.Intercept = func(m *refereetest.Message) {
				if sample, isSample := m.Content.(*message.ClockSample); isSample && m.To == f.Genesis.Referees[index].Key {
					m.Content = &message.ClockSample{Time: record.NewTimestamp(sample.Time.ToTime().Add(-test.sampleAge))}
					m.IsDropped = test.dropsSamples
					sampleCount++
				}
			}
			f.WaitUntil("the followers send samples", 2*time.Second, func() bool { return sampleCount >= 4 })
			f.Loop.Advance(10 * time.Millisecond)
			if test.dropsSamples {
				f.Loop.Advance(4 * time.Second)
			}
			f.ReplicaClockOffsets[index] = test.offset
			expired := &record.SignedAction{Expiry: record.NewTimestamp(f.ReadWallClock().Add(-time.Second)),
				Action: &record.AddAuditor{Party: ledgertest.NewParty("late")}}
			expired.Approvals = ledgertest.SignAsQuorum(f.Genesis, expired.ComputeDigest(f.Genesis.ClusterID))
			requireRefusal := func(submit func(record.Body, func(uint64, error)), body record.Body, expected refusal.Reason) {
				isFinished := false
				submit(body, func(_ uint64, err error) {
					isFinished = true
					f.RequireRefusal(err, expected)
				})
				f.WaitUntil("the request finishes", time.Second, func() bool { return isFinished })
			}
			requireRefusal(f.Leader.SubmitAdminAction, expired, refusal.InProgress)
			requireRefusal(f.Leader.SubmitTenantRecord, f.newRequest(protocol.PurposeExport), refusal.InProgress)

			f.Intercept = nil
			f.Loop.Advance(5 * time.Second)
			f.WaitForLeader()
			requireRefusal(f.Leader.SubmitAdminAction, expired, refusal.Rejected)
			f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
			f.submitRecord(f.newRequest(protocol.PurposeExport))
		})
	}
}

func TestLeaderWithASlowClockRecordsNoExpiredSignatureRequest(t *testing.T) {
	for name, dropsSamples := range map[string]bool{"with samples": false, "without samples": true} {
		t.Run(name, func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			expired := f.newRequest(protocol.PurposeSign)
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = dropsSamples && refereetest.HasType[*message.ClockSample](m)
			}
			f.Loop.Advance(2 * time.Minute)
			f.ReplicaClockOffsets[slices.Index(f.Replicas, f.Leader)] = -3 * time.Minute
			size := int(f.Leader.GetView().GetSize())
			f.RequireRefusal(f.WaitForCall(f.startSignature(expired), time.Minute), refusal.InProgress)
			f.RequireEqual("the ledger size", int(f.Leader.GetView().GetSize()), size)

			f.Intercept = nil
			f.Loop.Advance(5 * time.Second)
			f.WaitForLeader()
			f.RequireRefusal(f.WaitForCall(f.startSignature(expired), time.Second), refusal.Rejected)
			f.requireSignature(time.Second)
		})
	}
}

func TestLeaderWithASlowClockSignsAnUnexpiredRequest(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.ReplicaClockOffsets[slices.Index(f.Replicas, f.Leader)] = -3 * time.Minute
	f.requireSignature(time.Second)
}

func TestLeaderSignsBeforeThePeriodicClockSamples(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.RestartAllReplicas()
	// The samples of the new links are already in transit, so this drops only the periodic ones.
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.ClockSample](m) }
	f.WaitForLeader()
	f.requireSignature(time.Second)
	f.submitRecord(f.newRequest(protocol.PurposeExport))
}
