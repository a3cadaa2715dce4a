package replication

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

func TestBackupOfSeveralFramesRestoresIdentically(t *testing.T) {
	c := newTestCluster(t, 1, Limits{})
	batch := c.getReplica(1).disk.state.NewBatch()
	for index := range uint64(10) {
		batch.Set(encodeListKey(index), bytes.Repeat([]byte{byte(index)}, maxChunkBytes/3))
	}
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	backup := c.takeBackup(1)
	c.restoreBackup(2, backup)
	if len(backup) < 3*maxChunkBytes || !bytes.Equal(c.takeBackup(2), backup) {
		t.Fatalf("the backup of %d bytes differs from the backup of its restored copy", len(backup))
	}
	if err := RestoreBackup(bytes.NewReader(backup), c.getReplica(3).disk.getStorage(), testGenesisDigest); err == nil {
		t.Fatal("a restore overwrote existing storage")
	}
}

func TestEveryDamagedBackupIsRefused(t *testing.T) {
	backup := newTestCluster(t, 1, Limits{}).takeBackup(1)
	damaged := [][]byte{append(bytes.Clone(backup), 0)}
	for offset := range backup {
		flipped := bytes.Clone(backup)
		flipped[offset] ^= 1
		damaged = append(damaged, flipped, backup[:offset])
	}
	for _, input := range damaged {
		disk := newEmptyDisk()
		if RestoreBackup(bytes.NewReader(input), disk.getStorage(), testGenesisDigest) == nil {
			t.Fatalf("restored the damaged backup %x", input)
		}
		if err := WriteBackup(&bytes.Buffer{}, disk.state, testGenesisDigest); err == nil {
			t.Fatalf("the damaged backup %x left a valid state", input)
		}
	}
	if err := checkBackup(bytes.NewReader(backup), [32]byte{2}); err == nil || !strings.Contains(err.Error(),
		"belongs to genesis") {
		t.Fatalf("the backup of another cluster returned %v", err)
	}
}

func FuzzRestoreBackup(f *testing.F) {
	f.Add(newTestCluster(f, 1, Limits{}).takeBackup(1))
	f.Fuzz(func(t *testing.T, input []byte) {
		checkErr := checkBackup(bytes.NewReader(input), testGenesisDigest)
		restoreErr := RestoreBackup(bytes.NewReader(input), newEmptyDisk().getStorage(), testGenesisDigest)
		if (checkErr == nil) != (restoreErr == nil) {
			t.Fatalf("checkBackup returned %v, but RestoreBackup returned %v", checkErr, restoreErr)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	entries := []entry{{term: 2, data: []byte("command")}}
	for _, content := range []body{
		&raftMessage{messageType: 3, term: 2, entries: entries}, &announcement{phase: phaseRunning},
		&pollRequest{id: 1}, &pollResponse{id: 1, last: genesisEntryID},
		&logRequest{id: 1, target: genesisEntryID}, &logResponse{id: 1, entries: entries},
		&probe{sendTime: 1}, &probeResponse{}, &fenceReport{}, &summaryRequest{}, &summaryResponse{},
		&stateRequest{id: 1}, &stateChunk{id: 1, pairs: pairList{{countKey, []byte{1}}}},
	} {
		f.Add((&envelope{body: content}).encode())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var e envelope
		if wire.Decode(input, &e) == nil && !bytes.Equal(e.encode(), input) {
			t.Fatalf("%x decodes and encodes to %x", input, e.encode())
		}
	})
}

func checkBackup(input *bytes.Reader, genesisDigest [32]byte) error {
	_, err := readBackup(input, genesisDigest, func(pairList) error { return nil })
	return err
}
