package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func newEpochKey(id record.EpochID) []byte {
	return table.Epochs.NewIndexKey(uint64(id.Operator)<<32 | uint64(id.Epoch))
}

// NewOwnerKey returns the key of owner in table.Owners.
func NewOwnerKey(owner log.Owner) []byte {
	return table.Owners.NewKey([]byte(owner.Tenant + "\x00" + owner.VaultID))
}

func newLateHeaderKey(openIndex uint64, dealer protocol.Index) []byte {
	return append(table.LateHeaders.NewIndexKey(openIndex), byte(dealer))
}

type epochRow struct {
	record.RegisterEpoch
	isRetired bool
}

func (r *epochRow) Transcode(c *wire.Codec) {
	r.RegisterEpoch.Transcode(c)
	c.Bool(&r.isRetired)
}
