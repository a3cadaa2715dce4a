package record

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RecoverReferee is the lossy recovery of protocol versions 4 and 5, which stored ledgers hold.
type RecoverReferee struct {
	// Overrides holds "responses=COUNT" and "erased-secrets=accepted", if the administrators signed those.
	Overrides []string
	// RestartTerm is the Raft term from which the replicas continued. No record has the value 0.
	RestartTerm uint64
	Nonces      []uint64
	// Size and Root name the ledger from which the replicas continued. They are encoded only if RestartTerm is set.
	Size uint64
	Root protocol.Digest
}

// Transcode implements wire.Value.
func (r *RecoverReferee) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &r.Overrides, protocol.RefereeCount, func(override *string, c *wire.Codec) {
		c.String(override, protocol.MaxNameSize)
	})
	wire.Uint(c, &r.RestartTerm)
	wire.UintList(c, &r.Nonces, protocol.RefereeCount)
	if r.RestartTerm != 0 {
		wire.Uint(c, &r.Size)
		c.Fixed(r.Root[:])
	}
}

// GetAcceptedResponseCount returns the number of operators whose responses the administrators accepted in place of
// a quorum, if they did.
func (r *RecoverReferee) GetAcceptedResponseCount() (count int, isSet bool) {
	for _, override := range r.Overrides {
		digits, hasPrefix := strings.CutPrefix(override, "responses=")
		if parsed, err := strconv.ParseUint(digits, 10, 16); hasPrefix && err == nil {
			return int(parsed), true
		}
	}
	return 0, false
}

// Describe implements Action.
func (r *RecoverReferee) Describe() string {
	description := fmt.Sprintf("let the referee continue from the %d ledger entries with root %s, and accepted the "+
		"loss of all later records", r.Size, r.Root)
	if count, hasOverride := r.GetAcceptedResponseCount(); hasOverride {
		description += fmt.Sprintf("; with the responses of only %s, they also accepted that revoked certificates, "+
			"replaced spending, node and VRF keys, and removed administrators and operators may return, although their "+
			"removal was confirmed", protocol.FormatCount(count, "operator", "operators"))
	}
	if slices.Contains(r.Overrides, "erased-secrets=accepted") {
		description += "; they also accepted that this ledger may lack the latest recorded backup, and that its keys " +
			"may never sign, because operators have erased their secrets"
	}
	return description
}
