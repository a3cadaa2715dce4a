package ledger

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Counters are totals since the genesis, except for OpenSessions.
type Counters struct {
	// Keys counts issued vaults, and Reshares their later generations.
	Keys, Reshares uint64
	// PinnedKeys counts the issued vaults with a pin.
	PinnedKeys uint64
	// Sessions of both kinds, by state.
	OpenSessions, UnanimousSessions, DisputedSessions, AbortedSessions uint64
	// StoredBytes is the size of the keys and values of the log, its indices and the recovery data,
	// as first written and before the store's own overhead.
	StoredBytes uint64
}

// head is the scalar state, which is stored with every entry.
type head struct {
	// Size is the number of entries. The genesis record has index 0.
	Size uint64
	// ProtocolVersion is that of the next session.
	ProtocolVersion protocol.Version
	// HolderChangeIndex is the ledger index of the last change of any operator's IsLiveHolder, or 0.
	HolderChangeIndex uint64
	Counters          Counters

	genesisDigest  protocol.Digest
	highestVersion protocol.Version
	// auditIndexSize is the number of entries that tableAuditIndex covers.
	auditIndexSize uint64
	// missingVersion is the lowest selected version that the stored head's writer lacked, or 0. It is not stored.
	missingVersion protocol.Version
}

func (h *head) Transcode(c *wire.Codec) {
	c.Version(record.FormatVersion)
	c.Fixed(h.genesisDigest[:])
	wire.Uint(c, &h.ProtocolVersion)
	wire.Uint(c, &h.highestVersion)
	n := &h.Counters
	for _, field := range [...]*uint64{&h.Size, &h.HolderChangeIndex, &n.Keys, &n.Reshares,
		&n.OpenSessions, &n.UnanimousSessions, &n.DisputedSessions, &n.AbortedSessions, &n.StoredBytes} {
		wire.Uint(c, field)
	}
	if h.hasVersionFields(c, protocol.Version4) {
		wire.Uint(c, &n.PinnedKeys)
		wire.Uint(c, &h.auditIndexSize)
	}
	// Earlier builds cannot decode this field, so they neither open nor copy the state.
	if h.hasVersionFields(c, protocol.Version5) {
		c.Version(uint8(protocol.Version5))
	}
}

// View is the ledger at one size. It is immutable, safe for concurrent use, and needs no closing.
//
// It reads the live store and hides what later entries add, so a long export pins no snapshot.
// The exceptions are stated where they apply: each shows a later committed state, never an earlier one.
type View struct {
	head
	Genesis  *protocol.Genesis
	Registry *Registry

	reader       Reader
	frontier     frontier
	hashCache    *hashCache
	vaultCache   *vaultCache
	summary      *summary
	retention    retentionState
	vaultHashKey protocol.Secret
	// encodeBuffer is used only by Apply.
	encodeBuffer []byte
	// startCheck is set only during Replay.
	startCheck func(func() error)
}

// HasVersion3Rules reports whether the next record follows the rules of protocol version 3. Once true, it stays true.
func (v *View) HasVersion3Rules() bool { return v.highestVersion >= protocol.Version3 }

// HasVersion4Rules reports whether the next record follows the rules of protocol version 4. Once true, it stays true.
func (v *View) HasVersion4Rules() bool { return v.highestVersion >= protocol.Version4 }

// HasVersion5Rules reports whether the next record follows the rules of protocol version 5. Once true, it stays true.
func (v *View) HasVersion5Rules() bool { return v.highestVersion >= protocol.Version5 }

// GetEntry returns the encoded record at index.
func (v *View) GetEntry(index uint64) ([]byte, error) {
	if index >= v.Size {
		return nil, fmt.Errorf("ledger index %d: %w", index, ErrNotFound)
	}
	if index == 0 {
		return v.encodeGenesisEntry(), nil
	}
	key := tableEntries.newIndexKey(index)
	entry, err := v.findValue(key)
	if entry == nil && err == nil {
		err = newMissingRowError(key)
	}
	return entry, err
}

// GetRecord returns the decoded record at index.
func (v *View) GetRecord(index uint64) (*record.Record, error) {
	entry, err := v.GetEntry(index)
	if err != nil {
		return nil, err
	}
	decoded := new(record.Record)
	return decoded, decodeRow(tableEntries.newIndexKey(index), entry, decoded)
}

// getBody returns the body of the record at index, or ErrNotFound if it has another type.
func getBody[B record.Body](v *View, index uint64, description string) (body B, err error) {
	decoded, err := v.GetRecord(index)
	if err != nil {
		return body, err
	}
	body, hasType := decoded.Body.(B)
	if !hasType {
		return body, fmt.Errorf("%s at ledger index %d: %w", description, index, ErrNotFound)
	}
	return body, nil
}

// GetEvidence returns the evidence of the verdict at index.
func (v *View) GetEvidence(index uint64) (protocol.OffenseProof, error) {
	convict, err := getBody[record.Conviction](v, index, "verdict")
	if err != nil {
		return nil, err
	}
	return convict.GetProof(), nil
}

// GetKeyRecord returns the key record of the Issue at index.
func (v *View) GetKeyRecord(index uint64) (*protocol.KeyRecord, error) {
	issue, err := getBody[*record.Issue](v, index, "key")
	if err != nil {
		return nil, err
	}
	return &issue.Key, nil
}

// GetAbort returns the Abort at index.
func (v *View) GetAbort(index uint64) (*record.Abort, error) {
	return getBody[*record.Abort](v, index, "abort")
}

// FindActionIndex returns the ledger index at which action was applied. It may be beyond the view.
func (v *View) FindActionIndex(action *record.SignedAction) (uint64, error) {
	digest := action.ComputeDigest(v.Genesis.ClusterID)
	return v.findIndex(tableActions.newKey(digest[:]), "action")
}

func (v *View) findIndex(key []byte, description string) (uint64, error) {
	var index indexRow
	found, err := v.findRow(key, &index)
	if !found && err == nil {
		err = fmt.Errorf("%s %x: %w", description, key[2:], ErrNotFound)
	}
	return uint64(index), err
}

// GetCredential returns the admission and keys of an epoch, retired or not.
func (v *View) GetCredential(id record.EpochID) (protocol.Credential, error) {
	operator, keys, err := v.getEpochKeys(id)
	if err != nil {
		return protocol.Credential{}, err
	}
	return protocol.Credential{Admission: operator.Admission, EpochKeys: *keys}, nil
}

// ListCredentials returns the credentials of a committee, in index order.
func (v *View) ListCredentials(committee []record.EpochID) (credentials []protocol.Credential, err error) {
	credentials = make([]protocol.Credential, len(committee))
	for index, member := range committee {
		if credentials[index], err = v.GetCredential(member); err != nil {
			return nil, err
		}
	}
	return credentials, nil
}

// ListExchangeProofs returns the exchange proofs of the descriptor's dealers.
func (v *View) ListExchangeProofs(descriptor *protocol.Descriptor) (proofs protocol.ExchangeProofs, err error) {
	for _, dealer := range descriptor.GetDealers() {
		_, keys, err := v.getEpochKeys(record.EpochID{Operator: dealer.Operator, Epoch: dealer.Epoch})
		if err != nil {
			return nil, err
		}
		proofs = proofs.AppendProof(keys)
	}
	return proofs, nil
}

func (v *View) getEpochKeys(id record.EpochID) (*Operator, *protocol.EpochKeys, error) {
	if operator := v.Registry.FindOperator(id.Operator); operator != nil {
		if epoch := operator.FindEpoch(id.Epoch); epoch != nil {
			return operator, &epoch.Keys, nil
		}
		var row epochRow
		if found, err := v.findRow(newEpochKey(id), &row); found || err != nil {
			return operator, &row.Keys, err
		}
	}
	return nil, nil, fmt.Errorf("epoch %d of operator %d: %w", id.Epoch, id.Operator, ErrNotFound)
}
