package archive

import (
	"context"
	"errors"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// The backup files of earlier releases are snapshots of one replica's store. Their frames are a snapshotHeader,
// rowLists, and an empty rowList.

type snapshotHeader struct{ fileHeader }

func (h *snapshotHeader) Transcode(c *wire.Codec) {
	h.fileHeader.Transcode(c)
	var ignoredRaftTerm, ignoredRaftIndex uint64
	wire.Uint(c, &ignoredRaftTerm)
	wire.Uint(c, &ignoredRaftIndex)
}

type row struct{ key, value []byte }

type rowList []row

func (l *rowList) Transcode(c *wire.Codec) {
	wire.ListFunc(c, (*[]row)(l), maxListLength, func(r *row, c *wire.Codec) {
		c.Bytes(&r.key, maxFrameSize)
		c.Bytes(&r.value, maxFrameSize)
	})
}

func restoreSnapshot(
	ctx context.Context, input io.Reader, rebuilder *ledger.Rebuilder, openScratch func() (kv.Store, error),
) (err error) {
	frames := frameChain{byteCount: int64(len(snapshotMagic))}
	readValue := func(value wire.Value) error {
		payload, err := frames.readRequiredFrame(input)
		if err != nil {
			return err
		}
		return wire.Decode(payload, value)
	}
	var header snapshotHeader
	if err := readValue(&header); err != nil {
		return err
	}
	if err := header.checkGenesis(rebuilder.GetView().Genesis); err != nil {
		return err
	}
	scratch, err := openScratch()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.Close()) }()
	for ctx.Err() == nil {
		var rows rowList
		if err := readValue(&rows); err != nil {
			return err
		}
		if len(rows) == 0 {
			if err := requireEnd(input, frames); err != nil {
				return err
			}
			return rebuilder.AddStore(ctx, scratch)
		}
		if err := rows.writeTo(scratch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (l rowList) writeTo(store kv.Store) error {
	batch := store.NewBatch()
	for _, r := range l {
		if len(r.key) > 0 {
			batch.Set(r.key, r.value)
		}
	}
	return batch.Commit(kv.NoSync)
}
