package sharestore

// prefixPending is that of the shares that members stored before their outcomes, until protocol version 6.
const prefixPending = 'n'

// obsoletePrefixes also has the two indices of the pending shares, and the copies of superseded shares.
var obsoletePrefixes = []byte{prefixPending, 'q', 'u', 'o'}

// HasPendingShares reports whether an earlier release has left shares that it would re-encrypt before an erasure.
func (s *Store) HasPendingShares() bool { return s.tables.hasPending }

// DeleteObsoleteRows deletes the shares that a witnessed ledger makes unnecessary. It keeps the unrecorded ones.
func (t *Transaction) DeleteObsoleteRows() {
	for _, prefix := range obsoletePrefixes {
		t.deleteTable(prefix)
	}
	t.tables.hasPending = false
}
