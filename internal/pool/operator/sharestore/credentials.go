package sharestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Links and pins only ever restrict what the operator signs, so no reshare or erasure deletes them.

func readOptional(reader kv.Reader, key []byte) ([]byte, error) {
	value, err := reader.Get(key)
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read row %x of the share store: %w", key, err)
	}
	return value, nil
}

// GetLink returns the argument of the last PutLink for rootDigest, or the zero link.
func (s *Store) GetLink(rootDigest protocol.Digest) (protocol.ChainLink, error) {
	return readLink(s.database, prefixLink, rootDigest)
}

// GetUnverifiedLink returns the argument of the last PutUnverifiedLink for rootDigest, or the zero link.
func (s *Store) GetUnverifiedLink(rootDigest protocol.Digest) (protocol.ChainLink, error) {
	return readLink(s.database, prefixUnverifiedLink, rootDigest)
}

func readLink(reader kv.Reader, prefix byte, rootDigest protocol.Digest) (link protocol.ChainLink, err error) {
	encoded, err := readOptional(reader, buildKey(prefix, rootDigest[:]))
	if encoded != nil {
		err = wire.Decode(encoded, &link)
	}
	return link, err
}

// ScanLinks visits the verified link of each credential chain.
func (s *Store) ScanLinks(visit func(rootDigest protocol.Digest, link protocol.ChainLink)) error {
	return s.scanLinkRows([]byte{prefixLink}, math.MaxInt, visit)
}

// scanLinkRows visits up to maxCount rows from startKey that have the prefix of startKey.
func (s *Store) scanLinkRows(startKey []byte, maxCount int, visit func(protocol.Digest, protocol.ChainLink)) error {
	return s.database.Scan(startKey, []byte{startKey[0] + 1}, func(key, value []byte) (bool, error) {
		var link protocol.ChainLink
		err := wire.Decode(bytes.Clone(value), &link)
		if err == nil {
			visit(protocol.Digest(key[1:]), link)
		}
		maxCount--
		return maxCount > 0, err
	})
}

// ListHighestLinks returns the highest link, verified or not, of the first maxCount chains whose root digests exceed
// cursor, in ascending order of those.
func (s *Store) ListHighestLinks(cursor protocol.Digest, maxCount int) (links []message.ReportedLink, _ error) {
	for _, prefix := range []byte{prefixLink, prefixUnverifiedLink} {
		startKey := append(buildKey(prefix, cursor[:]), 0)
		if err := s.scanLinkRows(startKey, maxCount, func(rootDigest protocol.Digest, link protocol.ChainLink) {
			links = append(links, message.ReportedLink{RootDigest: rootDigest, Link: link})
		}); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(links, func(a, b message.ReportedLink) int {
		return cmp.Or(bytes.Compare(a.RootDigest[:], b.RootDigest[:]), cmp.Compare(b.Link.Sequence, a.Link.Sequence))
	})
	links = slices.CompactFunc(links, func(a, b message.ReportedLink) bool { return a.RootDigest == b.RootDigest })
	return links[:min(len(links), maxCount)], nil
}

// PutUnverifiedLink stores a link that other operators have reported. It never replaces the argument of PutLink.
func (t *Transaction) PutUnverifiedLink(rootDigest protocol.Digest, link *protocol.ChainLink) {
	t.batch.Set(buildKey(prefixUnverifiedLink, rootDigest[:]), wire.Encode(link))
}

// PutLink replaces the highest known link of the credential chain with rootDigest, and notes the approvers that link
// removes.
func (t *Transaction) PutLink(rootDigest protocol.Digest, link *protocol.ChainLink) error {
	previous, err := readLink(t.batch, prefixLink, rootDigest)
	t.PutRemovedApprovers(rootDigest, previous.Policy.ListRemovedKeys(link.Policy))
	t.batch.Set(buildKey(prefixLink, rootDigest[:]), wire.Encode(link))
	return err
}

// PutRemovedApprovers notes that a link of the chain with rootDigest has removed keys from the approvers.
func (t *Transaction) PutRemovedApprovers(rootDigest protocol.Digest, keys []protocol.SpendingKey) {
	for _, key := range keys {
		t.PutUnverifiedLink(computeRemovalDigest(rootDigest, key), &protocol.ChainLink{Sequence: 1})
	}
}

// computeRemovalDigest returns the root digest under which a removal is stored as an unverified link. The link transfer
// therefore passes it to later operators.
func computeRemovalDigest(rootDigest protocol.Digest, key protocol.SpendingKey) protocol.Digest {
	return protocol.ComputeDigest("removed-approver", rootDigest[:], key)
}

// WasApproverRemoved reports whether this operator or a link transfer has noted the removal of key.
func (s *Store) WasApproverRemoved(rootDigest protocol.Digest, key protocol.SpendingKey) (bool, error) {
	removal, err := s.GetUnverifiedLink(computeRemovalDigest(rootDigest, key))
	return removal.Sequence > 0, err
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
	for _, key := range [][]byte{buildKey(prefixPin, publicKey), buildKey(prefixVaultPin, reshare.VaultHash[:])} {
		known, err := readOptional(t.batch, key)
		if err != nil {
			return err
		}
		if known == nil {
			t.batch.Set(key, reshare.Pin[:])
		}
	}
	return nil
}

// InheritPin gives a newly derived entry without a pin that of a later generation of the vault with vaultHash. The
// entry's public key cannot decide that: replicas can name another one, which differs only by a tweak. The share's pads
// bind vaultHash.
func (s *Store) InheritPin(entry *Entry, vaultHash protocol.Digest) error {
	return inheritPin(s.database, entry, vaultHash)
}

// InheritPin is Store.InheritPin that also sees the transaction's writes.
func (t *Transaction) InheritPin(entry *Entry, vaultHash protocol.Digest) error {
	return inheritPin(t.batch, entry, vaultHash)
}

func inheritPin(reader kv.Reader, entry *Entry, vaultHash protocol.Digest) error {
	if entry.Pin != (protocol.Digest{}) {
		return nil
	}
	encoded, err := readOptional(reader, buildKey(prefixVaultPin, vaultHash[:]))
	copy(entry.Pin[:], encoded)
	return err
}
