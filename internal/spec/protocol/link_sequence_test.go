package protocol_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestCopiedPolicyNeverOutranksALaterStatedOne(t *testing.T) {
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	stated := protocol.ChainLink{Sequence: new(protocol.ChainLink).ComputeNextEpochSequence(start)}
	for _, base := range []protocol.ChainLink{{}, {Sequence: uint64(start.UnixMilli())}, stated,
		{Sequence: stated.ComputeNextSequence(start.Add(time.Minute))}} {
		for _, hiddenDelay := range []time.Duration{-time.Hour, 0, time.Hour} {
			hidden := base.ComputeNextEpochSequence(start.Add(hiddenDelay))
			previous := base.Sequence
			for _, delay := range []time.Duration{time.Hour, 2 * time.Hour, 50 * 365 * 24 * time.Hour} {
				copied := protocol.ChainLink{Sequence: base.ComputeNextSequence(start.Add(delay))}
				if copied.Sequence <= previous || copied.Sequence >= hidden || copied.GetPolicyEpoch() != base.GetPolicyEpoch() {
					t.Errorf("a copy of link %d after %v has sequence %d, expected one between %d and %d in the same epoch",
						base.Sequence, delay, copied.Sequence, previous, hidden)
				}
				previous = copied.Sequence
			}
			if later := base.ComputeNextEpochSequence(start.Add(2 * time.Hour)); later <= hidden {
				t.Errorf("a later stated policy has sequence %d, expected more than %d", later, hidden)
			}
		}
	}
}
