package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// summaryInterval is the number of entries between summaries, and so bounds the rows that Load scans.
const summaryInterval = 1024

// summary is derived state as of one ledger size. Storing it periodically avoids a write per member and key.
type summary struct {
	size        uint64
	openIndices []uint64
	keyCounts   []epochKeyCount
}

type epochKeyCount struct {
	epoch    record.EpochID
	keyCount uint64
}

func (s *summary) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.size)
	wire.UintList(c, &s.openIndices, math.MaxInt32)
	wire.ListFunc(c, &s.keyCounts, math.MaxInt32, func(count *epochKeyCount, c *wire.Codec) {
		count.epoch.Transcode(c)
		wire.Uint(c, &count.keyCount)
	})
}

func (t *transaction) writeSummary() error {
	recent, err := t.view.readRecentSessions()
	if err != nil {
		return err
	}
	next := &summary{size: t.view.Size, openIndices: recent.unreadableIndices}
	for _, session := range recent.open {
		next.openIndices = append(next.openIndices, session.OpenIndex)
	}
	slices.Sort(next.openIndices)
	for _, operator := range t.view.Registry.Operators {
		for _, epoch := range operator.Epochs {
			next.keyCounts = append(next.keyCounts, epochKeyCount{record.EpochID{Operator: operator.ID, Epoch: epoch.Keys.Epoch},
				uint64(epoch.GetKeyCount())})
		}
	}
	t.writeRow(table.Summary.NewKey(nil), next)
	t.view.summary = next
	return nil
}

// LoadLog returns the log in store, which must hold an entry after the genesis. It loads no other state.
func LoadLog(store table.Reader) (log.Log, error) {
	rows, stored := table.Rows{Reader: store}, new(headRow)
	if hasHead, err := rows.FindRow(table.Head.NewKey(nil), stored); !hasHead || err != nil {
		return log.Log{}, cmp.Or(err, fmt.Errorf("ledger entries after the genesis: %w", table.ErrNotFound))
	}
	return log.Load(rows, stored.genesisDigest, stored.size)
}

// LoadHistory returns a view with only the log, the witness sets and the recoveries, so that an invalid row of an
// operator, a tenant or a session does not keep a restore from the entries.
func LoadHistory(store table.Reader, genesis *protocol.Genesis) (*View, error) {
	rows, digest := table.Rows{Reader: store}, genesis.ComputeDigest()
	stored := headRow{head{ProtocolVersion: genesis.ProtocolVersion, highestVersion: genesis.ProtocolVersion}, 1, digest}
	hasHead, err := rows.FindRow(table.Head.NewKey(nil), &stored)
	if err != nil {
		return nil, err
	}
	if stored.genesisDigest != digest {
		return nil, fmt.Errorf("the store belongs to genesis %s, not %s; check the genesis file and the data directory",
			stored.genesisDigest, digest)
	}
	if err := checkVersionSupport(stored.highestVersion); err != nil {
		return nil, err
	}
	view := &View{head: stored.head, Rules: GetRules(stored.highestVersion), Genesis: genesis,
		Registry: newRegistry(genesis), summary: new(summary), vaultCache: new(vaultCache),
		checkedKeys: new(checkedKeys)}
	if view.Log, err = log.Load(rows, digest, stored.size); err != nil {
		return nil, err
	}
	if err := view.checkStoredVersion(); err != nil {
		return nil, err
	}
	for index := range genesis.Operators {
		admission := &genesis.Operators[index]
		// A stored head shows that an earlier Load has verified this genesis.
		if !hasHead {
			if err := view.Registry.checkAdmission(admission); err != nil {
				return nil, fmt.Errorf("genesis operator %q: %w", admission.Name, err)
			}
		}
		view.Registry.appendOperator(newOperator(protocol.OperatorID(index), admission))
	}
	for _, loadPart := range []func() error{view.loadWitnessSets, view.loadRetention, view.loadRecoveries} {
		if err := loadPart(); err != nil {
			return nil, err
		}
	}
	return view, nil
}

func loadView(store table.Reader, genesis *protocol.Genesis) (*View, error) {
	view, err := LoadHistory(store, genesis)
	if err != nil {
		return nil, err
	}
	if err := view.loadRegistry(); err != nil {
		return nil, err
	}
	return view, view.loadReferences()
}

func (v *View) loadRegistry() error {
	registry := v.Registry
	err := table.ScanTable(v.Rows, table.Operators, func(operator *Operator) {
		if registry.FindOperator(operator.ID) == nil {
			registry.appendOperator(operator)
		} else {
			registry.Operators[operator.ID] = operator
		}
		if operator.Verdict != nil {
			registry.Verdicts = append(registry.Verdicts, operator.Verdict)
		}
	})
	if err != nil {
		return err
	}
	slices.SortFunc(registry.Verdicts, func(a, b *Verdict) int { return cmp.Compare(a.LedgerIndex, b.LedgerIndex) })
	return cmp.Or(
		table.ScanTable(v.Rows, table.Epochs, func(row *epochRow) {
			if operator := registry.Operators[row.Operator]; !row.isRetired {
				operator.Epochs = append(operator.Epochs, &Epoch{Keys: row.Keys})
			}
		}),
		v.loadAuthority(),
		v.loadObservers(),
		v.loadTickets(),
		table.ScanTable(v.Rows, table.Tenants, func(tenant *Tenant) { registry.tenantsByKey[tenant.Key] = tenant }),
		table.ScanTable(v.Rows, table.Addresses, func(address *record.SetAddress) { registry.setAddress(*address) }),
	)
}

// loadReferences restores the epochs' reference counts from the summary and the rows after it.
func (v *View) loadReferences() error {
	if _, err := v.Rows.FindRow(table.Summary.NewKey(nil), v.summary); err != nil {
		return err
	}
	for _, count := range v.summary.keyCounts {
		v.Registry.addReferences([]record.EpochID{count.epoch}, int64(count.keyCount), 0)
	}
	recent, err := v.readRecentSessions()
	if err != nil {
		return err
	}
	for _, session := range recent.open {
		v.Registry.addReferences(session.Members, 0, 1)
	}
	return scanSinceSummary(v, table.ClosedSessions, func(closeIndex uint64, closed *ClosedSession, err error) error {
		if err != nil {
			closed, err = v.deriveClosedSession(recent, closeIndex, err)
		}
		if err == nil {
			v.Registry.transferKeyReferences(closed)
		}
		return err
	})
}
