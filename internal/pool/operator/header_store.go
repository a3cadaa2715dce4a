package operator

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// sessionHeadersPrefix, followed by a session's context, is the key of a storedHeaders.
	sessionHeadersPrefix = 'H'
	// lateHeaderPrefix, followed by a session ID and a dealer index, is the key of a storedLateHeader.
	lateHeaderPrefix    = 'L'
	headerFormatVersion = 1
)

type storedHeaders struct {
	context protocol.Digest
	headers []protocol.Header
}

// Transcode implements wire.Value.
func (s *storedHeaders) Transcode(c *wire.Codec) {
	c.Version(headerFormatVersion)
	c.Fixed(s.context[:])
	wire.List(c, &s.headers, protocol.MaxCommitteeSize)
}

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

// headerStore implements member.HeaderStore.
type headerStore struct{ node *Node }

// restoreHeaders gives the member all stored headers.
func (h headerStore) restoreHeaders() error {
	n := h.node
	sessionErr := n.options.Database.Scan([]byte{sessionHeadersPrefix}, []byte{sessionHeadersPrefix + 1},
		func(_, value []byte) (bool, error) {
			stored := new(storedHeaders)
			if err := wire.Decode(bytes.Clone(value), stored); err != nil {
				return false, fmt.Errorf("read the headers of an open session: %w", err)
			}
			n.member.RestoreSessionHeaders(stored.context, stored.headers)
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
	return errors.Join(sessionErr, lateErr)
}

// writeRow sets key to value, or deletes it if value is nil.
func (h headerStore) writeRow(key, value []byte) {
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
func (h headerStore) PutSessionHeaders(context protocol.Digest, headers []protocol.Header) {
	h.writeRow(buildSessionHeadersKey(context), wire.Encode(&storedHeaders{context, headers}))
	h.node.syncer.requestSync(func() {})
}

// DeleteSessionHeaders implements member.HeaderStore.
func (h headerStore) DeleteSessionHeaders(context protocol.Digest) {
	h.writeRow(buildSessionHeadersKey(context), nil)
}

// PutLateHeader implements member.HeaderStore.
func (h headerStore) PutLateHeader(late *message.LateHeader) {
	h.writeRow(buildLateHeaderKey(late.GetHeaderID()), wire.Encode(storedLateHeader{late}))
}

// DeleteLateHeader implements member.HeaderStore.
func (h headerStore) DeleteLateHeader(id message.HeaderID) { h.writeRow(buildLateHeaderKey(id), nil) }
