package operator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/session/dkg/member"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// auditedHeaderPrefix is followed by an auditedHeader's number modulo member.MaxAuditedHeaderCount, so that each new
// row replaces the oldest.
const auditedHeaderPrefix = "Reports/header/"

type auditedHeader struct {
	number  uint64
	context protocol.Digest
	header  protocol.Header
}

// Transcode implements wire.Value.
func (a *auditedHeader) Transcode(c *wire.Codec) {
	c.Version(headerFormatVersion)
	wire.Uint(c, &a.number)
	c.Fixed(a.context[:])
	a.header.Transcode(c)
}

// PutAuditedHeader implements member.HeaderStore.
func (h *headerStore) PutAuditedHeader(context protocol.Digest, header protocol.Header) {
	key := binary.BigEndian.AppendUint64([]byte(auditedHeaderPrefix), h.auditedCount%member.MaxAuditedHeaderCount)
	h.writeRow(key, wire.Encode(&auditedHeader{h.auditedCount, context, header}))
	h.auditedCount++
	h.node.syncer.scheduleSync()
}

func (h *headerStore) restoreAuditedHeaders() error {
	var rows []*auditedHeader
	prefix := []byte(auditedHeaderPrefix)
	if err := h.node.options.Database.Scan(prefix, kv.ComputePrefixEnd(prefix), func(_, value []byte) (bool, error) {
		rows = append(rows, new(auditedHeader))
		return true, wire.Decode(bytes.Clone(value), rows[len(rows)-1])
	}); err != nil {
		return fmt.Errorf("read the header of an unused dealing: %w", err)
	}
	slices.SortFunc(rows, func(a, b *auditedHeader) int { return cmp.Compare(a.number, b.number) })
	for _, row := range rows {
		h.node.member.RestoreAuditedHeader(row.context, row.header)
		h.auditedCount = row.number + 1
	}
	return nil
}
