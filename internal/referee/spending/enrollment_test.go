package spending_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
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
	var share *operator.Share
	var err error
	f.Operators[0].ExportAuthorizedShare(publicKey, func(result *operator.Share, cause error) {
		share, err = result, cause
	})
	f.WaitUntil("the export finishes", time.Minute, func() bool { return share != nil || err != nil })
	if (share != nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the export's error is %v, expected %q", err, expectedText)
	}
}

func TestExportNeedsTheAuthorizationOfAnEnrolledTenant(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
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
