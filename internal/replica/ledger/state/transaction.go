package state

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// mutation is the effect of an accepted record. It cannot fail, so a record applies completely or not at all.
type mutation func(*transaction)

// transaction applies one record to the unpublished view and to the batch.
type transaction struct {
	view   *View
	writer table.Batch
	// index is the ledger index of the record.
	index            uint64
	result           Result
	isRegistryCloned bool
	// needsSummary is set if the record has deleted a row that Load would read after the stored summary.
	needsSummary bool
	// issuedVault is that of an Issue.
	issuedVault *Vault
	// changesWitnessEligibility is set while the witness set may not reflect the registry.
	changesWitnessEligibility bool
}

func (t *transaction) insertValue(key, value []byte) {
	t.view.Counters.StoredBytes += uint64(len(key) + len(value))
	t.writer.Set(key, value)
}

func (t *transaction) insertRow(key []byte, row wire.Value) { t.insertValue(key, wire.Encode(row)) }

func (t *transaction) insertIndexRow(key []byte, index uint64) {
	t.insertRow(key, (*table.IndexRow)(&index))
}

// writeRow stores a row without counting its bytes. It is for updates and for the registry.
func (t *transaction) writeRow(key []byte, row wire.Value) {
	t.view.vaultCache.recordWrite(key, t.index)
	t.writer.Set(key, wire.Encode(row))
}

// editRegistry returns a registry that no published view refers to.
func (t *transaction) editRegistry() *Registry {
	if !t.isRegistryCloned {
		t.view.Registry, t.isRegistryCloned = t.view.Registry.clone(), true
	}
	return t.view.Registry
}

// putOperator replaces an operator, or appends the one with the next ID.
func (t *transaction) putOperator(operator *Operator) {
	t.writeRow(table.Operators.NewIndexKey(uint64(operator.ID)), operator)
	registry := t.editRegistry()
	previous := registry.FindOperator(operator.ID)
	if previous == nil {
		registry.operatorsByKey, registry.operatorsByName = maps.Clone(registry.operatorsByKey),
			maps.Clone(registry.operatorsByName)
		registry.appendOperator(operator)
		return
	}
	if previous.Status == StatusActive && operator.Status != StatusActive && t.view.Rules.IndexesCurrentState {
		t.putDeparture(operator)
	}
	if previous.IsLiveHolder() != operator.IsLiveHolder() {
		t.view.HolderChangeIndex = t.index
	}
	if registry.isEligibleWitness(previous) != registry.isEligibleWitness(operator) ||
		t.view.Rules.FillsWitnessSets && getFillRank(previous) != getFillRank(operator) {
		t.changesWitnessEligibility = true
	}
	registry.Operators[operator.ID] = operator
}

func (t *transaction) putTenant(tenant *Tenant) {
	t.writeRow(table.Tenants.NewKey(tenant.Key[:]), tenant)
	registry := t.editRegistry()
	registry.tenantsByKey = maps.Clone(registry.tenantsByKey)
	registry.tenantsByKey[tenant.Key] = tenant
}

// migrateIndices adds the entries of earlier protocol versions to the indices of version 6. It skips the selection of
// that version, which an earlier build may have applied.
func (t *transaction) migrateIndices() error {
	if !t.view.hasClosingIndex {
		if err := t.createClosingIndex(); err != nil {
			return err
		}
	}
	return t.extendCurrentKeyIndex()
}

// indexEntry writes the index rows of protocol version 4.
func (t *transaction) indexEntry(entry *record.Record, encoded []byte) error {
	t.indexRetainedEntry(entry.Body, encoded)
	return t.extendAuditIndex(entry)
}

func (t *transaction) writeHead() {
	t.writeRow(table.Head.NewKey(nil), &headRow{t.view.head, t.view.Size, t.view.GetGenesisDigest()})
}

// appendEntry adds the record to the Merkle log and stores the new head.
func (t *transaction) appendEntry(command *Command) error {
	view, leaf := t.view, command.precomputed.leaf
	if leaf == nil {
		view.encodeBuffer = wire.Append(view.encodeBuffer[:0], &command.Record)
		leaf = log.NewLeaf(view.encodeBuffer)
	}
	if err := log.AppendEntry(&view.Log, leaf, t.insertValue); err != nil {
		return err
	}
	if issue, isIssue := command.Body.(*record.Issue); isIssue && leaf == command.precomputed.leaf {
		log.CacheIssue(&view.Log, leaf.Entry, &issue.Key)
	}
	if err := t.indexEntry(&command.Record, leaf.Entry); err != nil {
		return err
	}
	t.writeHead()
	// Load finds no closed session for the release of a key, so it needs a summary.
	if view.Size%summaryInterval == 0 || t.result.ReleasedIssueIndex != 0 || t.needsSummary {
		return t.writeSummary()
	}
	return nil
}
