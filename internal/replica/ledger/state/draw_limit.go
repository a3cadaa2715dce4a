package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// MaxDrawCount is the number of seeds that the sessions of a new key use in turn, from protocol version 3.
// It bounds the committees among which a leader can choose by aborting sessions.
const MaxDrawCount = 16

// findDrawOutput returns the VRF output from which the session of o draws: that of the vault's first session under
// protocol version 3 with the same attempt modulo MaxDrawCount, or else its own.
func (v *View) findDrawOutput(o *record.Open) (output [64]byte, err error) {
	for attempt := o.Attempt % MaxDrawCount; v.Rules.RanksCommittees && attempt < o.Attempt; attempt += MaxDrawCount {
		earlier, err := v.FindSession(protocol.DeriveSessionID(o.VaultHash, o.Generation, attempt))
		if err == nil && GetRules(earlier.Version).RanksCommittees {
			o, err = log.GetBody[*record.Open](&v.Log, earlier.OpenIndex, "opening record")
		}
		if err != nil {
			return output, err
		}
	}
	if output, err = o.DrawProof.ComputeOutput(); err != nil {
		return output, newRejection(ErrInvalid, "draw proof: %v", err)
	}
	return output, nil
}
