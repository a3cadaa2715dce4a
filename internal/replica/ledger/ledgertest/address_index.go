package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// AddressIndexPrefix is the key prefix of NewAddressIndex. It follows every key of a ledger.
var AddressIndexPrefix = []byte{0xff, 'x'}

// NewAddressIndex returns an empty index in memory.
func NewAddressIndex() *query.AddressIndex {
	return query.NewAddressIndex(kvtest.NewMemory(), AddressIndexPrefix)
}
