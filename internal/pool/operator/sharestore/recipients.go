package sharestore

import (
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// recipientsContextSize is the stored part of a session's context. A collision only makes the dealer refuse.
const recipientsContextSize = 16

func buildRecipientsPrefix(epoch uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefixRecipients}, epoch)
}

func buildRecipientsKey(epoch uint32, context protocol.Digest) []byte {
	return append(buildRecipientsPrefix(epoch), context[:recipientsContextSize]...)
}

// GetRecipients returns the members for which the operator has justified its dealing in the session with context.
// epoch is that of the dealing.
func (s *Store) GetRecipients(epoch uint32, context protocol.Digest) (protocol.IndexSet, error) {
	encoded, err := readOptional(s.database, buildRecipientsKey(epoch, context))
	recipients, _ := binary.Uvarint(encoded)
	return protocol.IndexSet(recipients), err
}

// PutRecipients replaces the result of GetRecipients.
func (t *Transaction) PutRecipients(epoch uint32, context protocol.Digest, recipients protocol.IndexSet) {
	t.batch.Set(buildRecipientsKey(epoch, context), binary.AppendUvarint(nil, uint64(recipients)))
}

// DeleteRecipients drops the recipients of an epoch whose secret is erased, so that it can justify nothing.
func (t *Transaction) DeleteRecipients(epoch uint32) {
	t.batch.DeleteRange(buildRecipientsPrefix(epoch), buildRecipientsPrefix(epoch+1))
}
