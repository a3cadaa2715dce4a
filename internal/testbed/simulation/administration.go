package simulation

import (
	"fmt"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// sealedVRFKeys holds the first encryption of each VRF key by its name. Encryption is randomized, and would change
// the trace digest of a repeated run.
var sealedVRFKeys sync.Map

// submitAdminRecord sends the leader a record, once.
func (s *simulation) submitAdminRecord(create func(*ledger.View) record.Body) {
	if p := s.findLeader().process; p != nil {
		p.Schedule(0, func() {
			p.referee.SubmitAdminAction(create(p.getView()), func(index uint64, err error) {
				s.logger.Info("administrator record", "ledger_index", index, "error", err)
			})
		})
	}
}

// recordBackup allows the erasure of the retired epochs.
func (s *simulation) recordBackup(*node, time.Duration) {
	s.submitAdminRecord(func(view *ledger.View) record.Body { return ledgertest.NewBackup(view) })
}

// changeAuthority replaces the VRF key, or the administrators other than the first.
func (s *simulation) changeAuthority(*node, time.Duration) {
	s.submitAdminRecord(func(view *ledger.View) record.Body {
		authority := view.GetAuthority()
		name := fmt.Sprint("replacement-", authority.Number)
		change := ledgertest.NewAdministratorChange(authority, s.genesis.Administrators[0].Name, name)
		if s.drawBool(0.5) {
			change = ledgertest.NewVRFKeyChange(authority, name)
			sealed, _ := sealedVRFKeys.LoadOrStore(name, change.SealedVRFKeys)
			change.SealedVRFKeys = sealed.([]identity.SealedSecret)
		}
		return ledgertest.SignCurrentAction(authority, change)
	})
}
