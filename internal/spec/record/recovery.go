package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxRetiredOperatorCount limits RecoverLedger.RetiredOperators, so that the record fits in MaxRecordSize.
const MaxRetiredOperatorCount = 3072

// RecoverLedger authorizes replicas that cannot commit to continue from a restored ledger, which then records it.
type RecoverLedger struct {
	// RestartTerm is the term of the fence, and the Raft term from which the replicas continue.
	RestartTerm uint64
	// Size and Root name the restored ledger. Only authority changes may lie between it and the record.
	Size uint64
	Root protocol.Digest
	// Nonces holds the current recovery nonce of each addressed replica, so that the authorization cannot be replayed.
	Nonces []uint64
	// AcceptsLoss marks the last resort, after which certified entries may be missing. It is valid at every protocol
	// version, selects at least version 6, and suspends all tenants.
	AcceptsLoss bool
	// SelectsVersion7 marks a last resort that selects at least protocol version 7. It is encoded only with AcceptsLoss.
	SelectsVersion7 bool
	// AcceptsErasedSecrets marks a last resort whose ledger may lack the latest recorded backup. It has no effect on the
	// ledger, and shows that risk to each administrator who signs.
	AcceptsErasedSecrets bool
	// CertifiedSize is the size from which entries are witnessed again. It is encoded only without AcceptsLoss.
	CertifiedSize uint64
	// RetiredOperators names the operators to retire immediately. It is encoded only with AcceptsLoss.
	RetiredOperators []string
}

// Transcode implements wire.Value.
func (r *RecoverLedger) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.RestartTerm)
	wire.Uint(c, &r.Size)
	c.Fixed(r.Root[:])
	wire.UintList(c, &r.Nonces, protocol.RefereeCount)
	r.transcodeKind(c)
	if !r.AcceptsLoss {
		wire.Uint(c, &r.CertifiedSize)
		return
	}
	wire.ListFunc(c, &r.RetiredOperators, MaxRetiredOperatorCount, func(name *string, c *wire.Codec) {
		c.String(name, protocol.MaxNameSize)
	})
}

// transcodeKind encodes 0 for a recovery without a loss, 1 for AcceptsLoss, and 2 for AcceptsErasedSecrets too.
// SelectsVersion7 turns 1 into 3, and 2 into 4.
func (r *RecoverLedger) transcodeKind(c *wire.Codec) {
	var kind uint8
	if r.AcceptsLoss && r.AcceptsErasedSecrets {
		kind = 2
	} else if r.AcceptsLoss {
		kind = 1
	}
	if r.AcceptsLoss && r.SelectsVersion7 {
		kind += 2
	}
	wire.Uint(c, &kind)
	if kind > 4 {
		c.Fail("the kind of a recovery is %d, expected 0 to 4", kind)
	}
	if c.IsDecoding() {
		r.AcceptsLoss, r.AcceptsErasedSecrets, r.SelectsVersion7 = kind > 0, kind == 2 || kind == 4, kind > 2
	}
}

// Describe implements Action.
func (r *RecoverLedger) Describe() string {
	description := fmt.Sprintf("let the referee continue in term %d from the %d ledger entries with root %s",
		r.RestartTerm, r.Size, r.Root)
	if !r.AcceptsLoss {
		return fmt.Sprintf("%s, of which %d are known to be certified, without a loss", description, r.CertifiedSize)
	}
	description += ", accepted the loss of all later records, including revocations, and suspended all tenants"
	if r.AcceptsErasedSecrets {
		description += "; they also accepted that operators may have erased secrets that the keys of this ledger need"
	}
	if len(r.RetiredOperators) > 0 {
		description += fmt.Sprintf("; they also retired the operators %q immediately", r.RetiredOperators)
	}
	return description
}

// GetRecovery returns the action of a body that authorizes a recovery, or nil. It converts the RecoverReferee of
// a stored ledger, which always accepts a loss.
func GetRecovery(body Body) *RecoverLedger {
	signed, isAction := body.(*SignedAction)
	if !isAction {
		return nil
	}
	switch action := signed.Action.(type) {
	case *RecoverLedger:
		return action
	case *RecoverReferee:
		if action.RestartTerm != 0 {
			return &RecoverLedger{RestartTerm: action.RestartTerm, Size: action.Size, Root: action.Root,
				Nonces: action.Nonces, AcceptsLoss: true}
		}
	}
	return nil
}

// GetLossyRecovery is GetRecovery, but returns nil for a recovery without a loss. Only such a record, if it is
// certified, justifies a ledger that does not extend a certified checkpoint of an earlier term.
func GetLossyRecovery(body Body) *RecoverLedger {
	if recovery := GetRecovery(body); recovery != nil && recovery.AcceptsLoss {
		return recovery
	}
	return nil
}
