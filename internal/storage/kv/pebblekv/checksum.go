package pebblekv

import (
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// prefixChecksum covers the first Size bytes of the append-only file Name.
type prefixChecksum struct {
	Name  string `json:"name"`
	Size  uint64 `json:"size"`
	CRC32 uint32 `json:"crc32"`
}

func (c prefixChecksum) matchesContent(content []byte) bool {
	return uint64(len(content)) >= c.Size && crc32.ChecksumIEEE(content[:c.Size]) == c.CRC32
}

// checksummedFile calls saveChecksum after each sync, so a saved checksum covers only durable bytes.
type checksummedFile struct {
	vfs.File
	checksum     prefixChecksum
	saveChecksum func(prefixChecksum) error
}

func (f *checksummedFile) Write(data []byte) (int, error) {
	f.checksum.Size += uint64(len(data))
	f.checksum.CRC32 = crc32.Update(f.checksum.CRC32, crc32.IEEETable, data)
	return f.File.Write(data)
}

func (f *checksummedFile) Sync() error { return f.finishSync(f.File.Sync()) }

func (f *checksummedFile) SyncData() error { return f.finishSync(f.File.SyncData()) }

func (f *checksummedFile) finishSync(err error) error {
	if err != nil {
		return err
	}
	return f.saveChecksum(f.checksum)
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
