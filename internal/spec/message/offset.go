package message

import (
	"encoding/binary"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// ComputeOffset returns a duration below interval that is fixed for an operator and uniform over the pool. It spreads
// periodic messages, which a leader change or a reconnection would synchronize.
func ComputeOffset(operator signature.PublicKey, interval time.Duration) time.Duration {
	return interval * time.Duration(binary.BigEndian.Uint16(operator[2:])) >> 16
}
