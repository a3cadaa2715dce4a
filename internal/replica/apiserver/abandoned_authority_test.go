package apiserver

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestAbandonedAuthorityChangeReadmitsNoAdministrator(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	initial, tracker := f.GetView().GetAuthority(), protocol.NewAuthorityTracker(f.Genesis)
	abandoned := ledgertest.SignCurrentAction(initial, ledgertest.NewVRFKeyChange(initial, "vrf-2"))
	tracker.AdvanceTo(protocoltest.Require(validity.ExtendAuthority(initial, wire.Encode(abandoned))))
	f.CommitAction(ledgertest.NewAdministratorChange(initial, initial.Administrators[0].Name))
	s := &server{Options: Options{Backend: laggingBackend{view: f.GetView()}, Authority: tracker}}
	for index, administrator := range initial.Administrators {
		if err := s.resolveCaller(&caller{key: administrator.Key}, f.GetView()); (err == nil) != (index == 0) {
			t.Errorf("the error for %s is %v, expected access only for the first administrator", administrator.Name, err)
		}
	}
}
