package operator

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/headerlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// sessionHeadersPrefix, followed by a session's context, is the key of a headerlog.Entry. Only earlier releases
	// write these rows.
	sessionHeadersPrefix = 'H'
	// lateHeaderPrefix, followed by a session ID and a dealer index, is the key of a storedLateHeader.
	lateHeaderPrefix    = 'L'
	headerFormatVersion = 1
)

type storedLateHeader struct{ late *message.LateHeader }

// Transcode implements wire.Value.
func (s storedLateHeader) Transcode(c *wire.Codec) {
	c.Version(headerFormatVersion)
	s.late.Transcode(c)
}

func buildSessionHeadersKey(context protocol.Digest) []byte {
	return append([]byte{sessionHeadersPrefix}, context[:]...)
}

func buildLateHeaderKey(id message.HeaderID) []byte {
	return append(append([]byte{lateHeaderPrefix}, id.SessionID[:]...), byte(id.Dealer))
}

// headerStore implements member.HeaderStore. The headers of open sessions are in a log of their own, and the rare late
// headers in the database.
type headerStore struct {
	node *Node
	log  *headerlog.Log
	// hasRow marks the contexts of the sessions whose headers an earlier release has left in the database.
	hasRow map[protocol.Digest]bool
	// isDeleting marks the contexts whose deletion awaits a sync of the database.
	isDeleting map[protocol.Digest]bool
	// auditedCount is the number of the next auditedHeader.
	auditedCount uint64
}

// restoreHeaders opens the log, and gives the member all stored headers.
func (h *headerStore) restoreHeaders() error {
	n := h.node
	log, entries, err := headerlog.Open(n.options.HeaderDirectory, n.loop, n.stopOnError)
	if err != nil {
		return err
	}
	h.log, h.hasRow, h.isDeleting = log, make(map[protocol.Digest]bool), make(map[protocol.Digest]bool)
	for _, entry := range entries {
		n.member.RestoreSessionHeaders(entry.Context, entry.Headers)
	}
	sessionErr := n.options.Database.Scan([]byte{sessionHeadersPrefix}, []byte{sessionHeadersPrefix + 1},
		func(_, value []byte) (bool, error) {
			entry := new(headerlog.Entry)
			if err := wire.Decode(bytes.Clone(value), entry); err != nil {
				return false, fmt.Errorf("read the headers of an open session: %w", err)
			}
			h.hasRow[entry.Context] = true
			if !log.HasEntry(entry.Context) {
				n.member.RestoreSessionHeaders(entry.Context, entry.Headers)
			}
			return true, nil
		})
	lateErr := n.options.Database.Scan([]byte{lateHeaderPrefix}, []byte{lateHeaderPrefix + 1},
		func(_, value []byte) (bool, error) {
			stored := storedLateHeader{new(message.LateHeader)}
			if err := wire.Decode(bytes.Clone(value), stored); err != nil {
				return false, fmt.Errorf("read a late header: %w", err)
			}
			n.member.RestoreLateHeader(stored.late)
			return true, nil
		})
	return errors.Join(sessionErr, lateErr, h.restoreAuditedHeaders())
}

// writeRow sets key to value, or deletes it if value is nil.
func (h *headerStore) writeRow(key, value []byte) {
	batch := h.node.options.Database.NewBatch()
	if value == nil {
		batch.Delete(key)
	} else {
		batch.Set(key, value)
	}
	if err := batch.Commit(kv.NoSync); err != nil {
		h.node.stopOnError(fmt.Errorf("write dealers' headers: %w", err))
	}
}

// PutSessionHeaders implements member.HeaderStore.
func (h *headerStore) PutSessionHeaders(context protocol.Digest, headers []protocol.Header) {
	delete(h.isDeleting, context)
	h.log.PutEntry(&headerlog.Entry{Context: context, Headers: headers})
}

// DeleteSessionHeaders implements member.HeaderStore. The log is not ordered with the database, so the deletion waits
// until the evidence and the late headers that follow from these headers are durable.
func (h *headerStore) DeleteSessionHeaders(context protocol.Digest) {
	if h.hasRow[context] {
		delete(h.hasRow, context)
		h.writeRow(buildSessionHeadersKey(context), nil)
	}
	h.isDeleting[context] = true
	h.node.syncer.runAfterRequestedSyncs(func() {
		if h.isDeleting[context] {
			delete(h.isDeleting, context)
			h.log.DeleteEntry(context)
		}
	})
}

// PutLateHeader implements member.HeaderStore.
func (h *headerStore) PutLateHeader(late *message.LateHeader) {
	h.writeRow(buildLateHeaderKey(late.GetHeaderID()), wire.Encode(storedLateHeader{late}))
	h.node.syncer.syncNow()
}

// DeleteLateHeader implements member.HeaderStore.
func (h *headerStore) DeleteLateHeader(id message.HeaderID) { h.writeRow(buildLateHeaderKey(id), nil) }
