package table

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Reader is the part of kv.Reader that the ledger uses.
type Reader interface {
	Get(key []byte) ([]byte, error)
	Scan(start, end []byte, visit kv.Visitor) error
}

// Batch is the part of kv.ReadWriter that the ledger uses.
type Batch interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// Rows decodes the rows of a store.
type Rows struct{ Reader }

// IndexRow is a row that holds one integer.
type IndexRow uint64

// Transcode implements wire.Value.
func (r *IndexRow) Transcode(c *wire.Codec) { wire.Uint(c, r) }

// DigestRow is a row that holds one digest.
type DigestRow protocol.Digest

// Transcode implements wire.Value.
func (r *DigestRow) Transcode(c *wire.Codec) { c.Fixed(r[:]) }

// FindValue returns nil for an absent key.
func (r Rows) FindValue(key []byte) ([]byte, error) {
	value, err := r.Get(key)
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read ledger table %c: %w", key[1], err)
	}
	return value, nil
}

// FindRow decodes the value of key into row, if the key exists.
func (r Rows) FindRow(key []byte, row wire.Value) (found bool, err error) {
	value, err := r.FindValue(key)
	if value == nil {
		return false, err
	}
	return true, DecodeRow(key, value, row)
}

// ReadRow reads a row that another row refers to.
func (r Rows) ReadRow(key []byte, row wire.Value) error {
	found, err := r.FindRow(key, row)
	if !found && err == nil {
		return NewMissingRowError(key)
	}
	return err
}

// FindIndex reads an IndexRow. For an absent key, it returns ErrNotFound with description.
func (r Rows) FindIndex(key []byte, description string) (uint64, error) {
	var index IndexRow
	found, err := r.FindRow(key, &index)
	if !found && err == nil {
		err = fmt.Errorf("%s %x: %w", description, key[2:], ErrNotFound)
	}
	return uint64(index), err
}

// NewMissingRowError returns the ErrRow for a key that must exist.
func NewMissingRowError(key []byte) error {
	return fmt.Errorf("%w: table %c has no row %x", ErrRow, key[1], key[2:])
}

// DecodeRow returns ErrRow unless value is an encoding of row.
func DecodeRow(key, value []byte, row wire.Value) error {
	if err := wire.Decode(value, row); err != nil {
		return fmt.Errorf("%w: a row of table %c is invalid or from a newer build: %w", ErrRow, key[1], err)
	}
	return nil
}

// ScanRows decodes the rows of [start, end), which lies within one table, until visit returns false.
func ScanRows[T any, P wire.Pointer[T]](r Rows, start, end []byte, visit func(row P) bool) error {
	return r.Scan(start, end, func(key, value []byte) (bool, error) {
		row := P(new(T))
		// Decoded rows alias their input, which is valid only during this call.
		if err := DecodeRow(key, append([]byte(nil), value...), row); err != nil {
			return false, err
		}
		return visit(row), nil
	})
}

// ScanTable decodes every row of t.
func ScanTable[T any, P wire.Pointer[T]](r Rows, t Table, visit func(row P)) error {
	return ScanRows(r, t.NewKey(nil), (t + 1).NewKey(nil), func(row P) bool { visit(row); return true })
}
