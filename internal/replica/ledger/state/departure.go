package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Departure describes an operator at the record with which it left StatusActive.
type Departure struct {
	LedgerIndex uint64
	Time        record.Timestamp
	// KeyCount counts the current generations that named the operator.
	KeyCount uint64
}

// Transcode implements wire.Value.
func (d *Departure) Transcode(c *wire.Codec) {
	wire.Uint(c, &d.LedgerIndex)
	wire.Uint(c, &d.Time)
	wire.Uint(c, &d.KeyCount)
}

func (t *transaction) putDeparture(operator *Operator) {
	t.writeRow(table.Departures.NewIndexKey(uint64(operator.ID)),
		&Departure{t.index, t.result.Command.Time, uint64(operator.CountKeys())})
}

// GetDeparture returns zero for an operator that is active, or that left before protocol version 6. It may reflect an
// entry beyond the view.
func (v *View) GetDeparture(operator protocol.OperatorID) (departure Departure, err error) {
	_, err = v.Rows.FindRow(table.Departures.NewIndexKey(uint64(operator)), &departure)
	return departure, err
}
