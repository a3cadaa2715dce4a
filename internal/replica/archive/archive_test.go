package archive_test

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newFixture returns a ledger with a key of protocol version 1, one of version 3, and an authority change.
func newFixture() *ledgertest.Fixture {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.IssueKey("earlier", group.Ed25519)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	f.IssueKey("later", group.Ed25519)
	f.CommitBody(f.SignAction(record.NewChangeAuthority(f.GetView().GetAuthority())))
	return f
}

func certifyLedger(f *ledgertest.Fixture) *ledger.CertifiedLog {
	return ledgertest.CertifyView(f.GetView(), record.CertificationQuorum)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readRows(store kv.Reader) map[string]string {
	rows := make(map[string]string)
	protocoltest.Require(0, store.Scan(nil, nil, func(key, value []byte) (bool, error) {
		rows[string(key)] = string(value)
		return true, nil
	}))
	return rows
}

func TestRestoreYieldsEveryRowForAnyPageSize(t *testing.T) {
	f := newFixture()
	for _, pageSize := range []int{1, 2000, archive.MaxPageSize} {
		memory, restored := archivetest.NewMemory(f.Genesis), kvtest.NewMemory()
		requireNoError(t, memory.CopyLog(certifyLedger(f), pageSize))
		requireNoError(t, archivetest.RestoreFile(memory.EncodeFile(), restored, f.Genesis, nil))
		if !maps.Equal(readRows(restored), readRows(f.Store)) {
			t.Errorf("with pages of %d bytes, the restored rows differ from the ledger's", pageSize)
		}
	}
}

func TestForgedPagesAreRefused(t *testing.T) {
	f := newFixture()
	findOwner := func(page *archive.Page) *log.Entry {
		for index := range page.Entries {
			if owner := page.Entries[index].Owner; owner != nil && owner.VaultID == "later" {
				return &page.Entries[index]
			}
		}
		panic("the page has no owner")
	}
	for expected, forge := range map[string]func(*archive.Page){
		"expected 1":                   func(p *archive.Page) { p.Start++ },
		"is not certified":             func(p *archive.Page) { p.Checkpoint.Approvals = p.Checkpoint.Approvals[:2] },
		"signature":                    func(p *archive.Page) { p.Checkpoint.Approvals[2].Signature[0]++ },
		"on are not certified":         func(p *archive.Page) { p.Entries[0].Record[1]++ },
		"does not extend":              func(p *archive.Page) { p.Entries = append(p.Entries, p.Entries[0]) },
		"omits this authority change":  func(p *archive.Page) { p.AuthorityChanges = nil },
		"authority change 1":           func(p *archive.Page) { p.AuthorityChanges[0][0]++ },
		"lacks its owner":              func(p *archive.Page) { findOwner(p).Owner = nil },
		"although it opens no vault":   func(p *archive.Page) { p.Entries[0].Owner = findOwner(p).Owner },
		"does not have the digest 000": func(p *archive.Page) { p.Entries[0].RecoveryData = []byte{0} },
	} {
		page := new(archive.Page)
		served := protocoltest.Require(archive.ReadPage(certifyLedger(f), 1, archive.MaxPageSize))
		requireNoError(t, wire.Decode(wire.Encode(served), page))
		forge(page)
		_, err := archivetest.NewMemory(f.Genesis).VerifyPage(page)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestEveryDamageOfAFileIsReportedAndItsIntactPartRestores(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	memory := archivetest.NewMemory(f.Genesis)
	requireNoError(t, memory.CopyLog(certifyLedger(f), 1))
	file, previousSize := memory.EncodeFile(), uint64(1)
	for offset := 0; offset < len(file); offset += 29 {
		flipped := bytes.Clone(file)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, file[:offset]} {
			store := kvtest.NewMemory()
			err := archivetest.RestoreFile(damaged, store, f.Genesis, nil)
			size := protocoltest.Require(ledger.Load(store, f.Genesis)).GetView().Size
			if err == nil || errors.Is(err, archive.ErrDamaged) != (offset > 0) || size < previousSize {
				t.Fatalf("damage at byte %d restores %d entries with error %v, expected at least %d", offset, size, err,
					previousSize)
			}
			previousSize = size
		}
	}
	if previousSize != f.GetView().Size {
		t.Errorf("damage of the last frame restores %d entries, expected %d", previousSize, f.GetView().Size)
	}
	if err := archivetest.RestoreFile(append(file, 0), kvtest.NewMemory(), f.Genesis, nil); !errors.Is(err,
		archive.ErrDamaged) {
		t.Errorf("a trailing byte returned %v", err)
	}
	err := archivetest.RestoreFile(file, kvtest.NewMemory(), ledgertest.NewCluster(5, 4, 3).Genesis, nil)
	if err == nil || !strings.Contains(err.Error(), "belongs to genesis") {
		t.Errorf("the backup of another cluster returned %v", err)
	}
}

func TestRestoreRefusesAStoredPageThatIsNotCertified(t *testing.T) {
	f := newFixture()
	memory := archivetest.NewMemory(f.Genesis)
	requireNoError(t, memory.CopyLog(certifyLedger(f), 1))
	memory.Pages[3].Checkpoint.Approvals = nil
	store := kvtest.NewMemory()
	err := archivetest.RestoreFile(memory.EncodeFile(), store, f.Genesis, nil)
	if size := protocoltest.Require(ledger.Load(store, f.Genesis)).GetView().Size; !errors.Is(err, archive.ErrDamaged) ||
		size != 4 {
		t.Errorf("restored %d entries with error %v, expected 4 and ErrDamaged", size, err)
	}
}

// The damage follows the key, and must not hide it.
func TestInvalidKeyOfTwoReplicasFailsTheVerificationAndIsRestored(t *testing.T) {
	f := newFixture()
	foreignKey := f.OpenSession("other", group.Ed25519).IssueUnanimous()
	f.CommitCommand(ledgertest.NewIssueCommand(f.OpenSession("vault", group.Ed25519), foreignKey, nil))
	file, store := archivetest.EncodeLog(certifyLedger(f)), kvtest.NewMemory()
	for _, input := range [][]byte{file, file[:len(file)-1]} {
		rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), f.Genesis, nil))
		rebuilder.VerifiesKeys = true
		err := archive.RestoreFile(t.Context(), bytes.NewReader(input), nil, rebuilder, nil)
		if err == nil || !strings.Contains(err.Error(), "(public key ") {
			t.Errorf("the error is %v, expected one that names the invalid key", err)
		}
	}
	requireNoError(t, archivetest.RestoreFile(file, store, f.Genesis, nil))
	if !maps.Equal(readRows(store), readRows(f.Store)) {
		t.Error("the restored rows differ from the ledger's")
	}
}

func FuzzRestoreFile(f *testing.F) {
	fixture := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.Add(archivetest.EncodeLog(certifyLedger(fixture)))
	f.Add(encodeSnapshot(fixture.Genesis, readRows(fixture.Store), 1))
	f.Fuzz(func(t *testing.T, file []byte) {
		store := kvtest.NewMemory()
		_ = archivetest.RestoreFile(file, store, fixture.Genesis, nil) // Most inputs are refused.
		if _, err := ledger.Load(store, fixture.Genesis); err != nil {
			t.Fatalf("the restored part does not load: %v", err)
		}
	})
}
