package repair

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetHolderChangeIndex() uint64
	GetRecord(index uint64) (*record.Record, error)
	GetRegistry() *ledger.Registry
	GetRetentionEndIndex() uint64
	GetSession(openIndex uint64) (*ledger.Session, error)
	GetSize() uint64
	GetVault(hash protocol.Digest) (*ledger.Vault, error)
	HasVersion3Rules() bool
	NeedsRepair(committee []record.EpochID, minLiveHolderCount int) bool
	NewRepairScan(minLiveHolderCount, keyLimit int) (*ledger.RepairScan, error)
	PrecedesPoolRotation(id record.EpochID) (bool, error)
	ScanClosedSessions(startIndex uint64, rowLimit int, visit func(*ledger.ClosedSession) bool) (uint64, error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader}
}
