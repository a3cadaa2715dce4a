package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// signAfterTwoRecoveries activates an enrollment after a backup, recovers without a loss, and then from that backup.
// Unless copiesAgain is set, the operators store the first recovery, but no new proofs of the earlier records.
func signAfterTwoRecoveries(t *testing.T, copiesAgain bool) error {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.enrollKey("spending")
	f.Loop.Advance(5 * time.Second)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay
	f.Loop.Advance(5 * time.Second)
	f.RequireSuccess(f.signMessage(publicKey, "spending"))
	f.CreateKeys(f.Leader, 10)
	f.RestoreBackup(f.takeUnrecordedBackup())
	f.Intercept = func(m *refereetest.Message) {
		request, isRequest := m.Content.(*message.RetainedRecordRequest)
		m.IsDropped = !copiesAgain && isRequest && request.StartIndex == 0
		if refereetest.HasType[*message.CertifiedAction](m) { // The page with the recovery arrives first.
			m.Delay = propagationTime
		}
	}
	f.AcceptLoss()
	f.RestoreBackup(backup)
	f.Intercept = nil
	f.AcceptLoss()
	err := f.signMessage(publicKey, "spending")
	if err != nil && len(f.ListMissingKeys(f.Leader).Records) == 0 {
		t.Fatalf("the signature fails with %v, and the listing has no record", err)
	}
	return err
}

func TestSecondRecoveryReinstatesAnActivationFromBeforeTheFirst(t *testing.T) {
	if err := signAfterTwoRecoveries(t, true); err != nil {
		t.Fatal(err)
	}
}

func TestKnownIssueImmediateSecondRecoveryDropsAnActivation(t *testing.T) {
	knownissue.Bug{Name: "immediate-second-recovery-drops-activation"}.ExpectFailure(t, func() error {
		return signAfterTwoRecoveries(t, false)
	})
}
