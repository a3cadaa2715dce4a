// Package filedirtest has a deterministic filedir.Directory for tests and simulations.
package filedirtest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	sectorSize = 512
	sizePrefix = "size/"
)

// Directory implements filedir.Directory on a kv.Store, with one commit per sector. A kvtest.Memory thus tears unsynced
// writes at a crash, and fails them halfway after FailAfter.
type Directory struct{ store kv.Store }

// NewDirectory returns the files in store.
func NewDirectory(store kv.Store) Directory { return Directory{store} }

func buildSectorKey(name string, index int64) []byte {
	return binary.BigEndian.AppendUint64([]byte("sector/"+name+"/"), uint64(index))
}

func (d Directory) readSize(name string) (int64, error) {
	value, err := d.store.Get([]byte(sizePrefix + name))
	if errors.Is(err, kv.ErrNotFound) {
		return 0, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

func (d Directory) readSector(name string, index int64) ([]byte, error) {
	sector, err := d.store.Get(buildSectorKey(name, index))
	if errors.Is(err, kv.ErrNotFound) {
		return make([]byte, sectorSize), nil
	}
	return sector, err
}

// ListFiles implements filedir.Directory.
func (d Directory) ListFiles() (map[string]int64, error) {
	sizes := make(map[string]int64)
	err := d.store.Scan([]byte(sizePrefix), kv.ComputePrefixEnd([]byte(sizePrefix)),
		func(key, value []byte) (bool, error) {
			sizes[string(key[len(sizePrefix):])] = int64(binary.BigEndian.Uint64(value))
			return true, nil
		})
	return sizes, err
}

// ReadFile implements filedir.Directory.
func (d Directory) ReadFile(name string, offset, size int64) ([]byte, error) {
	fileSize, err := d.readSize(name)
	if err != nil {
		return nil, err
	}
	var data []byte
	for end := min(offset+size, fileSize); offset < end; {
		sector, err := d.readSector(name, offset/sectorSize)
		if err != nil {
			return nil, err
		}
		part := sector[offset%sectorSize:]
		part = part[:min(int64(len(part)), end-offset)]
		data, offset = append(data, part...), offset+int64(len(part))
	}
	return data, nil
}

// WriteFile implements filedir.Directory.
func (d Directory) WriteFile(name string, offset int64, data []byte, durability kv.Durability) error {
	size, err := d.readSize(name)
	if err != nil && (offset > 0 || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	if offset > size {
		return fmt.Errorf("%s has %d bytes, expected at least %d", name, size, offset)
	}
	for len(data) > 0 {
		index := offset / sectorSize
		sector, err := d.readSector(name, index)
		if err != nil {
			return err
		}
		count := copy(sector[offset%sectorSize:], data)
		data, offset = data[count:], offset+int64(count)
		batch := d.store.NewBatch()
		batch.Set(buildSectorKey(name, index), sector)
		if err := commitSize(batch, name, max(size, offset), kv.NoSync); err != nil {
			return err
		}
	}
	if durability == kv.Sync {
		return d.store.Sync()
	}
	return nil
}

// TruncateFile implements filedir.Directory.
func (d Directory) TruncateFile(name string, size int64) error {
	previousSize, err := d.readSize(name)
	if err != nil {
		return err
	}
	if size > previousSize {
		return fmt.Errorf("%s has %d bytes, expected at least %d", name, previousSize, size)
	}
	return commitSize(d.store.NewBatch(), name, size, kv.Sync)
}

// RemoveFile implements filedir.Directory.
func (d Directory) RemoveFile(name string) error {
	batch := d.store.NewBatch()
	batch.Delete([]byte(sizePrefix + name))
	batch.DeleteRange(buildSectorKey(name, 0), buildSectorKey(name, -1))
	return batch.Commit(kv.Sync)
}

func commitSize(batch kv.Batch, name string, size int64, durability kv.Durability) error {
	batch.Set([]byte(sizePrefix+name), binary.BigEndian.AppendUint64(nil, uint64(size)))
	return batch.Commit(durability)
}
