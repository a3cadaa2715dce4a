package apiserver_test

import (
	"encoding/base64"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestRemovedAdministratorLearnsOnlyWhetherItsRemovalIsConfirmed(t *testing.T) {
	s := startService(t)
	f := s.fixture
	removedName := f.Genesis.Administrators[0].Name
	submit := func(keyName string, signed *record.SignedAction, expectedText string) {
		t.Helper()
		encoded := base64.StdEncoding.EncodeToString(wire.Encode(&record.Record{Body: signed}))
		s.requireResponseAs(t, keyName, "SubmitAdminAction", `{"action":"`+encoded+`"}`, expectedText)
	}
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	removal := f.SignAction(ledgertest.NewAdministratorChange(f.GetView().GetAuthority(), "dana"))
	s.witnessedView.Store(f.GetView())
	f.CommitBody(removal)
	submit(removedName, removal, "not certified yet")
	s.witnessedView.Store(nil)
	submit(removedName, removal, `"ledger_index":"0"`)

	current := f.GetView().GetAuthority()
	submit(removedName, ledgertest.SignCurrentAction(current, new(record.RotatePool)), "have removed")
	submit(removedName, ledgertest.SignCurrentAction(current, ledgertest.NewAdministratorChange(current, "erin")),
		"have removed")
	submit("stranger", removal, "is not that of a tenant or an administrator")
	s.requireResponseAs(t, removedName, "GetStatus", `{}`, "is not that of a tenant or an administrator")
}
