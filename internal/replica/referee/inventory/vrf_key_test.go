package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// loseKeyAcrossVRFKeyChange replaces the VRF key between the two records of a key whose outcome reaches no operator,
// cuts the operators' power, and restores an earlier backup.
func (f fixture) loseKeyAcrossVRFKeyChange() (publicKey []byte, missing *status.MissingKeys) {
	backup := f.TakeBackup()
	f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "vrf-2"))
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Endorsement](m) {
			m.Delay = 2 * propagationTime
		}
	}
	call := f.StartCreate(f.Leader, "late")
	f.WaitUntil("the members store their shares", time.Second, func() bool { return f.CountPendingShares() == 4 })
	f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "vrf-3"))
	publicKey = createUndeliveredKey(f.Cluster, func() *refereetest.Call { return call }, false)
	view, session := f.Leader.GetView(), f.GetKey(f.Leader, "late").Session
	f.RequireEqual("the authority number at the opening", int(view.GetAuthorityAt(session.OpenIndex).Number), 1)
	f.RequireEqual("the authority number at the outcome", int(view.GetAuthorityAt(session.CloseIndex).Number), 2)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	f.CutOperatorPower()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	missing = f.RestoreBackup(backup)
	f.Intercept = nil
	return publicKey, missing
}

func TestLastKeySurvivesAVRFKeyChangeDuringItsSession(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, missing := f.loseKeyAcrossVRFKeyChange()
	if len(missing.Keys) != 1 || missing.Keys[0].PublicKey != string(publicKey) {
		t.Fatalf("the missing keys are %+v, expected %x", missing.Keys, publicKey)
	}
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, len(f.Operators))
	f.AcceptLoss()
	f.createKey("later")
}

func TestListingIsIncompleteWithoutTheVRFKeyOfAPendingShare(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	publicKey := createLateKey(f.Cluster, false)
	f.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.OffsetRequest); isRequest {
			request.VRFKeys[0] = protocoltest.NewKey("unknown").GetPublicKey()
		}
	}
	missing := f.RestoreBackup(backup)
	f.RequireEqual("the missing key count", len(missing.Keys), 0)
	f.RequireEqual("UnconfirmedKeyCount", int(missing.UnconfirmedKeyCount), 1)
	f.Intercept = nil
	f.RequireEqual("UnconfirmedKeyCount with the VRF key", int(f.ListMissingKeys(f.Replicas[0]).UnconfirmedKeyCount), 0)
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, len(f.Operators))
}
