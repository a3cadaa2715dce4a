package verify

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/bbolt"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// scratchBatchSize is the number of written bytes that a scratchStore buffers in memory.
const scratchBatchSize = 8 << 20

var scratchBucketName = []byte("ledger")

// scratchStore holds the ledger's rows in a temporary file, for one goroutine. It is never synced.
type scratchStore struct {
	database      *bbolt.DB
	transaction   *bbolt.Tx
	bucket        *bbolt.Bucket
	bufferedBytes int
	writeErr      error
}

func openScratchStore(directory string) (*scratchStore, error) {
	file, err := os.CreateTemp(directory, "keyforge-verify-")
	if err != nil {
		return nil, fmt.Errorf("create the scratch file: %w", err)
	}
	// An unlinked file disappears with the process, however that ends.
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	store := new(scratchStore)
	store.database, err = bbolt.Open(file.Name(), 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true,
		NoFreelistSync: true,
		FreelistType:   bbolt.FreelistMapType, OpenFile: func(string, int, os.FileMode) (*os.File, error) {
			return file, nil
		}})
	if err != nil {
		return nil, fmt.Errorf("open the scratch file: %w", err)
	}
	if err := store.beginTransaction(); err != nil {
		store.closeStore()
		return nil, fmt.Errorf("open the scratch file: %w", err)
	}
	return store, nil
}

func (s *scratchStore) beginTransaction() (err error) {
	if s.transaction, err = s.database.Begin(true); err == nil {
		s.bucket, err = s.transaction.CreateBucketIfNotExists(scratchBucketName)
	}
	s.bufferedBytes = 0
	return err
}

// flushBatch reports earlier write errors, and writes the buffer to the file if it is full.
func (s *scratchStore) flushBatch() error {
	if s.writeErr == nil && s.bufferedBytes >= scratchBatchSize {
		s.writeErr = s.transaction.Commit()
		if s.writeErr == nil {
			s.writeErr = s.beginTransaction()
		}
	}
	if s.writeErr != nil {
		return fmt.Errorf("write the scratch file (choose a directory with more space): %w", s.writeErr)
	}
	return nil
}

// close ignores errors, because the file is discarded.
func (s *scratchStore) closeStore() {
	if s.transaction != nil {
		_ = s.transaction.Rollback()
	}
	_ = s.database.Close()
}

func (s *scratchStore) Get(key []byte) ([]byte, error) {
	if value := s.bucket.Get(key); value != nil {
		return bytes.Clone(value), nil
	}
	return nil, kv.ErrNotFound
}

func (s *scratchStore) Scan(start, end []byte, visit kv.Visitor) error {
	cursor := s.bucket.Cursor()
	for key, value := cursor.Seek(start); key != nil && (end == nil || bytes.Compare(key, end) < 0); key,
		value = cursor.Next() {
		if hasMore, err := visit(key, value); !hasMore || err != nil {
			return err
		}
	}
	return nil
}

func (s *scratchStore) Set(key, value []byte) {
	s.bufferedBytes += len(key) + len(value)
	s.writeErr = errors.Join(s.writeErr, s.bucket.Put(key, bytes.Clone(value)))
}

func (s *scratchStore) Delete(key []byte) { s.writeErr = errors.Join(s.writeErr, s.bucket.Delete(key)) }
