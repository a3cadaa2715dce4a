package signingservice_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestEnrollmentAfterTheFirstKeyTakesSevenDays(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	f.enrollCredential()
	f.Loop.Advance(time.Second)
	f.RestartReplica(f.Leader)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay - time.Minute
	f.Loop.Advance(5 * time.Second)
	f.WaitForLeader()
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), time.Second), refusal.Rejected)
	f.WallClockOffset += time.Minute
	f.Loop.Advance(time.Second)
	f.requireSignature(time.Second)
}

func TestHoldersEnforceTheirOwnEnrollmentDelay(t *testing.T) {
	settings := machine.Settings{EnrollmentDelay: time.Second}
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{Settings: settings})}
	f.createVault()
	f.enrollCredential()
	f.Loop.Advance(3 * time.Second)
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), time.Minute), refusal.InProgress)
	f.RequireEqual("the nonce count", len(refereetest.ListSent[*message.NonceResponse](f.Cluster)), 0)
}

// requireExport requires a share if expectedText is empty, and otherwise an error with that text.
func (f *fixture) requireExport(publicKey []byte, expectedText string) {
	f.Helper()
	f.requireGrantedExport(publicKey, nil, expectedText)
}

func (f *fixture) requireGrantedExport(publicKey []byte, grant *protocol.Grant, expectedText string) {
	f.Helper()
	var share *operator.Share
	var err error
	f.Operators[0].ExportAuthorizedShare(publicKey, grant, func(result *operator.Share, cause error) {
		share, err = result, cause
	})
	f.WaitUntil("the export finishes", time.Minute, func() bool { return share != nil || err != nil })
	if (share != nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the export's error is %v, expected %q", err, expectedText)
	}
}

func TestExportNeedsTheAuthorizationOfAnEnrolledTenant(t *testing.T) {
	t.Run("with a recovery key", func(t *testing.T) {
		startEnrolledCluster(t, refereetest.Options{}).checkExportAuthorization()
	})
	t.Run("without a recovery key", func(t *testing.T) { startWithoutRecoveryKey(t).checkExportAuthorization() })
}

// startWithoutRecoveryKey upgrades a cluster whose first tenant has enrolled at protocol version 3.
func startWithoutRecoveryKey(t *testing.T) *fixture {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version3,
		Settings: machine.Settings{EnrollmentDelay: time.Second}})}
	tenant := f.Genesis.Tenants[0].Name
	enroll := ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(), credential, nil)
	command := state.NewCommand(f.ReadWallClock(), enroll)
	f.RequireSuccess(f.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	f.RequireSuccess(f.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	f.Loop.Advance(5 * time.Second)
	if enrollment := protocoltest.Require(f.Leader.GetView().GetEnrollment(tenant)); enrollment.Active == nil ||
		enrollment.Chain != nil {
		t.Fatalf("the enrollment is %+v, expected an active key and no chain", enrollment)
	}
	f.createVault()
	return f
}

func TestReplacingTheCredentialRevokesItsExportAuthorization(t *testing.T) {
	f := startWithoutRecoveryKey(t)
	f.submitRecord(f.newRequest(protocol.PurposeExport))
	f.Intercept = func(m *refereetest.Message) { // One replica's early refusal does not prevent the export.
		if response, isResponse := m.Content.(*message.ExportResponse); isResponse && m.From == f.Genesis.Referees[0].Key {
			response.Request = nil
		} else if isResponse {
			m.Delay = 100 * time.Millisecond
		}
	}
	f.requireExport(f.publicKey, "")
	tenant := f.Genesis.Tenants[0].Name
	f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(), successor,
		credential))
	f.WaitUntil("the successor is active", 5*time.Second, func() bool {
		return protocoltest.Require(f.Leader.GetView().GetEnrollment(tenant)).Pending == nil
	})
	f.requireExport(f.publicKey, "the ledger has no authorization")
}

func (f *fixture) checkExportAuthorization() {
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "second"), time.Second))
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.ExportResponse); isResponse && m.From == f.Genesis.Referees[0].Key {
			response.IsEnrolled = false
		} else if isResponse {
			m.Delay = 100 * time.Millisecond
		}
	}
	f.requireSignature(time.Second)
	f.requireExport(f.publicKey, "the ledger has no authorization")
	f.submitRecord(f.newRequest(protocol.PurposeExport))
	f.requireExport(f.publicKey, "")

	responses := refereetest.ListSent[*message.ExportResponse](f.Cluster)
	f.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.ExportResponse); isResponse {
			response.Request = responses[len(responses)-1].Request
		}
	}
	f.requireExport(f.GetKey(f.Leader, "second").Record.PublicKey, "the authorization is for key")
	f.WallClockOffset = time.Minute
	f.requireExport(f.publicKey, "expired")
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.ExportQuery](m) }
	f.requireExport(f.publicKey, "an export needs the referee")
}

func TestExportStaysFreeForATenantThatHasNotEnrolled(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	identity := protocoltest.NewKey("enrolled")
	f.RequireSuccess(f.SubmitAction(&record.AddTenant{Party: protocol.Party{Name: "enrolled",
		Key: identity.GetPublicKey()}}))
	f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), "enrolled", identity.GetSigner(), credential, nil))
	f.createVault()
	f.requireExport(f.publicKey, "")
	f.RequireEqual("the query count", len(refereetest.ListSent[*message.ExportQuery](f.Cluster)), protocol.RefereeCount)
}

// newDelayStart returns readings at clockTime by signers, for an enrollment of the first tenant.
func (f *fixture) newDelayStart(sequence uint64, clockTime time.Time, signers ...uint8) *record.AdvanceEnrollment {
	advance := &record.AdvanceEnrollment{ID: record.EnrollmentID{Tenant: f.Genesis.Tenants[0].Name, Sequence: sequence}}
	f.signReadings(advance, record.NewTimestamp(clockTime), signers...)
	return advance
}

func (f *fixture) signReadings(advance *record.AdvanceEnrollment, clockTime record.Timestamp, signers ...uint8) {
	digest := advance.ID.ComputeClockDigest(f.Genesis.ClusterID, advance.DelayStart, clockTime)
	for _, signer := range signers {
		advance.Readings = append(advance.Readings, record.ClockReading{Time: clockTime, Approval: protocol.Approval{
			Signer: signer, Signature: protocoltest.NewKey(f.Genesis.Referees[signer].Name).Sign(digest)}})
	}
}

func TestHoldersCountTheDelayFromTheirOwnObservation(t *testing.T) {
	const day = 24 * time.Hour
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	f.enrollCredential()
	f.submitRecord(f.newDelayStart(1, f.ReadWallClock().Add(-6*day), 0, 1, 2))
	f.Loop.Advance(time.Second)
	f.WallClockOffset = 2 * day
	f.Loop.Advance(time.Second)
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), time.Minute), refusal.InProgress)
	f.RequireEqual("the nonce count", len(refereetest.ListSent[*message.NonceResponse](f.Cluster)), 0)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay
	f.requireSignature(time.Second)
}

func TestOneReplicasClockReportsCannotPostponeAnEnrollment(t *testing.T) {
	for name, newReport := range map[string]func(f *fixture, signer uint8) *record.AdvanceEnrollment{
		"postdated": func(f *fixture, signer uint8) *record.AdvanceEnrollment {
			return f.newDelayStart(1, f.ReadWallClock().Add(time.Hour), signer)
		},
		"another sequence": func(f *fixture, signer uint8) *record.AdvanceEnrollment {
			return f.newDelayStart(2, f.ReadWallClock(), signer)
		},
		"no reading": func(f *fixture, _ uint8) *record.AdvanceEnrollment { return f.newDelayStart(1, f.ReadWallClock()) },
		"invalid signature": func(f *fixture, signer uint8) *record.AdvanceEnrollment {
			advance := f.newDelayStart(1, f.ReadWallClock(), signer)
			advance.Readings[0].Time--
			return advance
		},
		"another delay start": func(f *fixture, signer uint8) *record.AdvanceEnrollment {
			advance := f.newDelayStart(1, f.ReadWallClock())
			advance.DelayStart = 1
			f.signReadings(advance, 1, signer)
			return advance
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
			f.createVault()
			var faulty *message.ClockReport
			var delay time.Duration
			isInjecting := false
			f.Intercept = func(m *refereetest.Message) { // A faulty report precedes each valid one.
				report, isReport := m.Content.(*message.ClockReport)
				if !isReport || isInjecting {
					return
				}
				if faulty == nil {
					faulty = &message.ClockReport{Advance: *newReport(f, report.Advance.Readings[0].Approval.Signer)}
				}
				f.Loop.Schedule(delay, func() {
					isInjecting = true
					f.SendMessage(m.From, m.To, faulty)
					isInjecting = false
				})
				m.Delay, delay = delay+10*time.Millisecond, delay+20*time.Millisecond
			}
			f.enrollCredential()
			f.Loop.Advance(2 * time.Second)
			start := protocoltest.Require(f.Leader.GetView().GetEnrollment(f.Genesis.Tenants[0].Name)).Pending.DelayStart
			if start == 0 || start.ToTime().After(f.ReadWallClock()) {
				t.Errorf("the delay starts at %s, expected shortly before %s", start, f.ReadWallClock())
			}
		})
	}
}
