// Package archivetest keeps an archive in memory, for tests and the simulation.
package archivetest

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// Key encrypts the files of tests.
var Key = archive.NewKey(protocol.Secret{1})

// Memory is an archive whose pages and replayed ledger are in memory.
type Memory struct {
	*archive.Archive
	Pages []*archive.Page
}

// NewMemory returns an empty archive.
func NewMemory(genesis *protocol.Genesis) *Memory {
	m := new(Memory)
	m.Archive = archive.New(m, protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), genesis, nil)))
	return m
}

// WritePage implements archive.PageWriter.
func (m *Memory) WritePage(page *archive.Page) error {
	m.Pages = append(m.Pages, page)
	return nil
}

// CopyLog appends the entries of log that the archive lacks. It fails if log is shorter or on another branch.
// It accepts unproved private data, so log must be an honest replica's.
func (m *Memory) CopyLog(log *ledger.CertifiedLog, maxPageBytes int) error {
	for {
		served, err := archive.ReadPage(log, m.GetSize(), maxPageBytes)
		if err != nil {
			return err
		}
		page := new(archive.Page)
		if err := wire.Decode(wire.Encode(served), page); err != nil {
			return err
		}
		verified, err := m.VerifyPage(page)
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if err := cmp.Or(m.AppendPage(verified), m.WaitForReplay()); err != nil {
			return err
		}
	}
}

// EncodeFile returns the pages so far as a backup file that Key encrypts.
func (m *Memory) EncodeFile() []byte {
	var file bytes.Buffer
	writer := archive.NewFileWriter(&file, m.GetView().Genesis, Key)
	for _, page := range m.Pages {
		protocoltest.Require(0, writer.WritePage(page))
	}
	protocoltest.Require(0, writer.FinishFile())
	return file.Bytes()
}

// CertifyView returns view's log, signed by those of keys that are the current keys of replicas.
func CertifyView(view *ledger.View, keys ...*signature.PrivateKey) *ledger.CertifiedLog {
	checkpoint, authority := view.ComputeCheckpoint(), view.GetAuthority()
	for signer, party := range authority.Referees {
		index := slices.IndexFunc(keys, func(key *signature.PrivateKey) bool { return key.GetPublicKey() == party.Key })
		if index >= 0 {
			checkpoint.Approvals = append(checkpoint.Approvals, protocol.Approval{Signer: uint8(signer),
				Signature: keys[index].Sign(checkpoint.ComputeDigest(view.Genesis.ClusterID))})
		}
	}
	certified, err := validity.VerifyCertifiedCheckpoint(authority, checkpoint, record.CertificationQuorum)
	return ledger.NewCertifiedLog(view, protocoltest.Require(certified, err))
}

// EncodeLog returns the backup file of log, in plaintext.
func EncodeLog(log *ledger.CertifiedLog) []byte {
	var file bytes.Buffer
	protocoltest.Require(0, archive.WriteFile(&file, log))
	return file.Bytes()
}

// RestoreFile rebuilds the ledger of a backup file in the empty store. vaultHashKey may be nil.
func RestoreFile(file []byte, store kv.Store, genesis *protocol.Genesis, vaultHashKey *protocol.Secret) error {
	rebuilder, err := ledger.NewRebuilder(store, genesis, vaultHashKey)
	if err != nil {
		return err
	}
	return archive.RestoreFile(context.Background(), bytes.NewReader(file), Key, rebuilder, func() (kv.Store, error) {
		return kvtest.NewMemory(), nil
	})
}
