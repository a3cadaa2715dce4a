package sharestore

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// Links and pins only ever restrict what the operator signs, so no reconciliation, reshare or erasure deletes them.

func readOptional(reader kv.Reader, key []byte) ([]byte, error) {
	value, err := reader.Get(key)
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read row %x of the share store: %w", key, err)
	}
	return value, nil
}

// GetLink returns the argument of the last PutLink for rootDigest, or the zero link.
func (s *Store) GetLink(rootDigest protocol.Digest) (link protocol.ChainLink, err error) {
	encoded, err := readOptional(s.database, buildKey(prefixLink, rootDigest[:]))
	if encoded != nil {
		err = wire.Decode(encoded, &link)
	}
	return link, err
}

// PutLink replaces the highest known link of the credential chain with rootDigest.
func (t *Transaction) PutLink(rootDigest protocol.Digest, link *protocol.ChainLink) {
	t.batch.Set(buildKey(prefixLink, rootDigest[:]), wire.Encode(link))
}

// GetPin returns the pin that governs the share in entry: its own, or else that of a later generation, or zero.
func (s *Store) GetPin(entry *Entry) (protocol.Digest, error) {
	pin := entry.Pin
	if pin != (protocol.Digest{}) {
		return pin, nil
	}
	encoded, err := readOptional(s.database, buildKey(prefixPin, entry.PublicKey))
	copy(pin[:], encoded)
	return pin, err
}

// PinEarlierGenerations applies the first pin of a key's reshares to the shares that precede it. Until their epoch is
// erased, an old outcome yields those again.
func (t *Transaction) PinEarlierGenerations(publicKey []byte, reshare *protocol.Descriptor) error {
	if !reshare.IsReshare() || reshare.Pin == (protocol.Digest{}) {
		return nil
	}
	key := buildKey(prefixPin, publicKey)
	known, err := readOptional(t.batch, key)
	if known == nil && err == nil {
		t.batch.Set(key, reshare.Pin[:])
	}
	return err
}
