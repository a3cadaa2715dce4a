package replication

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// pair is a key of the state machine with its value.
type pair struct {
	key, value []byte
}

func (p *pair) Transcode(c *wire.Codec) {
	c.Bytes(&p.key, MaxCommandSize)
	c.Bytes(&p.value, MaxCommandSize)
	if len(p.key) == 0 || p.key[0] == ReservedKeyPrefix {
		c.Fail("state key %x is empty or reserved", p.key)
	}
}

func (p *pair) getSize() uint64 { return uint64(len(p.key)+len(p.value)) + entryOverheadBytes }

// pairList is the unit in which state transfers copy the state.
type pairList []pair

func (l *pairList) Transcode(c *wire.Codec) { wire.List(c, (*[]pair)(l), maxListLength) }

func (l pairList) getSize() (total uint64) {
	for _, p := range l {
		total += p.getSize()
	}
	return total
}

func (l pairList) writeTo(writer kv.Writer) {
	for _, p := range l {
		writer.Set(p.key, p.value)
	}
}

// readPairs reads about chunkBytes of the state machine's pairs from the key start on.
// next is the start of the following chunk, or nil after the last one.
func readPairs(state kv.Reader, start []byte, chunkBytes uint64) (pairs pairList, next []byte, err error) {
	var size uint64
	err = state.Scan(start, stateEnd, func(key, value []byte) (bool, error) {
		if size >= chunkBytes {
			next = bytes.Clone(key)
			return false, nil
		}
		pairs = append(pairs, pair{bytes.Clone(key), bytes.Clone(value)})
		size += pairs[len(pairs)-1].getSize()
		return true, nil
	})
	return pairs, next, err
}
