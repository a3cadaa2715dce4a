package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Constants of the key file. A generation of 31 members takes about 80 KB.
const (
	KeyFormat = "keyforge-key/1"
	// MaxKeyFileSize limits the part of a file that ScanKey decodes at once.
	MaxKeyFileSize = 128 << 20
)

// KeyFile holds every generation of one key that is not pruned, with proofs that a checkpoint contains them.
type KeyFile struct {
	Format  string `json:"format"`
	VaultID string `json:"vault_id"`
	// Tenant is set if the vault hash binds it.
	Tenant string `json:"tenant,omitempty"`
	// VaultSalt opens the vault hash of the descriptors to VaultID.
	VaultSalt   protocol.Digest   `json:"vault_salt"`
	Curve       group.ID          `json:"curve"`
	Scheme      protocol.Scheme   `json:"scheme,omitempty"`
	PublicKey   Hex               `json:"public_key"`
	Checkpoint  record.Checkpoint `json:"checkpoint"`
	Authority   AuthorityChanges  `json:"authority,omitempty"`
	Generations []KeyGeneration   `json:"generations"`
	// PinOpening is an encoded protocol.PinOpening, if the last generation has a pin.
	PinOpening Hex `json:"pin_opening,omitempty"`
}

// ComputeVaultHash returns the hash that the file's opening records must name.
func (f *KeyFile) ComputeVaultHash() protocol.Digest {
	if f.Tenant == "" {
		return protocol.ComputeVaultHash(f.VaultSalt, f.VaultID)
	}
	return protocol.ComputeTenantVaultHash(f.VaultSalt, f.Tenant, f.VaultID)
}

// KeyGeneration holds canonical encodings.
type KeyGeneration struct {
	// PrunedCount is the number of generations that the file omits before this one.
	PrunedCount uint32 `json:"pruned_count,omitempty"`
	Descriptor  Hex    `json:"descriptor"`
	// Credentials are those of the members, in index order.
	Credentials []Hex       `json:"credentials"`
	Open        ProvedEntry `json:"open"`
	Issue       ProvedEntry `json:"issue"`
}

// ProvedEntry is a ledger entry with its inclusion proof.
type ProvedEntry struct {
	Index uint64 `json:"index"`
	Entry Hex    `json:"entry"`
	Proof Hex    `json:"proof"`
}

// WriteKey writes the file of a vault of view. view must extend checkpoint, and salt be the vault's.
// It holds one generation at a time, and returns ledger.ErrNotFound if the vault has no key.
func WriteKey(
	output io.Writer, view *ledger.View, vault *state.Vault, salt protocol.Digest, checkpoint *record.Checkpoint,
) error {
	if !vault.IsIssued() {
		return fmt.Errorf("key of the vault: %w", ledger.ErrNotFound)
	}
	file := &KeyFile{Format: KeyFormat, VaultID: vault.Owner.VaultID, VaultSalt: salt, Curve: vault.Curve,
		Scheme: vault.Scheme, Checkpoint: *checkpoint, Authority: ListAuthorityChanges(view)}
	if vault.Hash == protocol.ComputeTenantVaultHash(salt, vault.Owner.Tenant, vault.Owner.VaultID) {
		file.Tenant = vault.Owner.Tenant
	}
	current, err := view.GetKey(vault.GetCurrentGeneration())
	if err != nil {
		return err
	}
	file.PublicKey = current.Record.PublicKey
	separator, _, err := encodeKeyEnvelope(file)
	if err != nil {
		return err
	}
	var prunedCount uint32
	for _, generation := range vault.Generations {
		var exported KeyGeneration
		key, err := view.GetKey(generation)
		if err == nil {
			exported, err = newKeyGeneration(view, checkpoint.Size, key)
		}
		if errors.Is(err, ledger.ErrPruned) && generation != vault.GetCurrentGeneration() {
			prunedCount++
			continue
		} else if err != nil {
			return err
		}
		exported.PrunedCount, prunedCount = prunedCount, 0
		if key.Session.Pin != (protocol.Digest{}) && file.PinOpening == nil {
			if file.PinOpening, err = encodePinOpening(view, vault.Owner); err != nil {
				return err
			}
		}
		encoded, err := json.MarshalIndent(exported, "    ", "  ")
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%s\n    %s", separator, encoded); err != nil {
			return err
		}
		separator = []byte(",")
	}
	_, suffix, err := encodeKeyEnvelope(file)
	if err == nil {
		_, err = fmt.Fprintf(output, "\n  %s", suffix)
	}
	return err
}

// encodeKeyEnvelope returns the text of file before and after the elements of Generations.
func encodeKeyEnvelope(file *KeyFile) (prefix, suffix []byte, err error) {
	const listStart = "\n  \"generations\": [" // No JSON string contains a line break.
	envelope := *file
	envelope.Generations = []KeyGeneration{}
	var text bytes.Buffer
	if err := WriteJSON(&text, &envelope); err != nil {
		return nil, nil, err
	}
	prefix, suffix, _ = bytes.Cut(text.Bytes(), []byte(listStart))
	return text.Bytes()[:len(prefix)+len(listStart)], suffix, nil
}

func encodePinOpening(view *ledger.View, owner log.Owner) (Hex, error) {
	enrollment, err := view.GetEnrollment(owner.Tenant)
	if err != nil || enrollment.Chain == nil {
		return nil, cmp.Or(err, fmt.Errorf("the key is pinned, and tenant %s has no credential chain", owner.Tenant))
	}
	return wire.Encode(&protocol.PinOpening{Salt: view.DerivePinSalt(owner), Chain: *enrollment.Chain}), nil
}

func newKeyGeneration(view *ledger.View, size uint64, key *query.Key) (generation KeyGeneration, err error) {
	generation.Descriptor = wire.Encode(key.Descriptor)
	credentials, err := view.ListCredentials(key.Session.Members)
	if err != nil {
		return generation, err
	}
	for index := range credentials {
		generation.Credentials = append(generation.Credentials, wire.Encode(&credentials[index]))
	}
	if generation.Open, err = proveEntry(view, size, key.Session.OpenIndex); err != nil {
		return generation, err
	}
	generation.Issue, err = proveEntry(view, size, key.Session.CloseIndex)
	return generation, err
}

func proveEntry(view *ledger.View, size, index uint64) (ProvedEntry, error) {
	entry, err := view.GetEntry(index)
	if err != nil {
		return ProvedEntry{}, err
	}
	proof, err := view.ProvePrefixInclusion(size, index)
	return ProvedEntry{Index: index, Entry: entry, Proof: Hex(proof)}, err
}
