package archive_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// encodeSnapshot returns the backup file that an earlier release wrote of rows.
func encodeSnapshot(genesis *protocol.Genesis, rows map[string]string, raftTerm uint64) []byte {
	digest := genesis.ComputeDigest()
	header := append(binary.AppendUvarint(append([]byte{1}, digest[:]...), raftTerm), 100)
	list := binary.AppendUvarint(nil, uint64(len(rows)))
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		for _, field := range []string{key, rows[key]} {
			list = append(binary.AppendUvarint(list, uint64(len(field))), field...)
		}
	}
	file, hash := []byte("keyforge referee backup\n"), [sha256.Size]byte{}
	for _, payload := range [][]byte{header, list, {0}} {
		hash = sha256.Sum256(slices.Concat(hash[:], payload))
		file = slices.Concat(binary.BigEndian.AppendUint32(file, uint32(len(payload))), payload, hash[:])
	}
	return file
}

func TestEarlierBackupRestoresWhateverDerivedRowsAndRaftTermItClaims(t *testing.T) {
	f, forged := newFixture(), ledgertest.NewParty("forged")
	rows := readRows(f.Store)
	rows["lS"], rows["lH"], rows["\xffm"] = "\xff", "\xff", "\xff"
	rows["lT"+string(forged.Key[:])] = string(wire.Encode(&state.Tenant{Party: forged}))
	file, restored := encodeSnapshot(f.Genesis, rows, 1<<63), kvtest.NewMemory()
	requireNoError(t, archivetest.RestoreFile(file, restored, f.Genesis, nil))
	if !maps.Equal(readRows(restored), readRows(f.Store)) {
		t.Error("the restored rows differ from those before the forgery")
	}
	for _, damaged := range [][]byte{file[:len(file)-1], append(file, 0)} {
		restored = kvtest.NewMemory()
		err := archivetest.RestoreFile(damaged, restored, f.Genesis, nil)
		if !errors.Is(err, archive.ErrDamaged) || len(readRows(restored)) > 0 {
			t.Errorf("a damaged file restored %d rows with error %v", len(readRows(restored)), err)
		}
	}
}

func TestEveryDamageOfAnEarlierBackupIsRefused(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	file := encodeSnapshot(f.Genesis, readRows(f.Store), 1)
	requireNoError(t, archivetest.RestoreFile(file, kvtest.NewMemory(), f.Genesis, nil))
	restored := kvtest.NewMemory()
	rebuilder := protocoltest.Require(ledger.NewRebuilder(restored, f.Genesis, nil))
	openScratch := func() (kv.Store, error) { return kvtest.NewMemory(), nil }
	for offset := range file {
		flipped := bytes.Clone(file)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, file[:offset]} {
			err := archive.RestoreFile(t.Context(), bytes.NewReader(damaged), nil, rebuilder, openScratch)
			if size := rebuilder.GetView().Size; err == nil || size > 1 {
				t.Fatalf("damage at byte %d restores %d entries with error %v, expected an error and 1", offset, size, err)
			}
		}
	}
	err := archivetest.RestoreFile(file, kvtest.NewMemory(), ledgertest.NewCluster(5, 4, 3).Genesis, nil)
	if err == nil || !strings.Contains(err.Error(), "belongs to genesis") {
		t.Errorf("the backup of another cluster returned %v", err)
	}
}
