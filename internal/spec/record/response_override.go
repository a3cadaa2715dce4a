package record

import (
	"strconv"
	"strings"
)

// The override of a lossy recovery is the only element of RecoverReferee.Intact, which such a recovery has no other use
// for. A new field would keep the nodes and checkers of protocol version 4 from decoding the record.
const responseOverridePrefix = "responses="

// SetAcceptedResponseCount lets a lossy recovery continue once count operators have returned their records, although
// those may lack a confirmed one.
func (r *RecoverReferee) SetAcceptedResponseCount(count uint16) {
	r.Intact = []string{responseOverridePrefix + strconv.Itoa(int(count))}
}

// GetAcceptedResponseCount returns the argument of SetAcceptedResponseCount, if that was called.
func (r *RecoverReferee) GetAcceptedResponseCount() (count int, isSet bool) {
	if r.RestartTerm == 0 || len(r.Intact) != 1 {
		return 0, false
	}
	digits, hasPrefix := strings.CutPrefix(r.Intact[0], responseOverridePrefix)
	parsed, err := strconv.ParseUint(digits, 10, 16)
	return int(parsed), hasPrefix && err == nil
}

// ListIntactReplicas returns Intact without an override.
func (r *RecoverReferee) ListIntactReplicas() []string {
	if _, hasOverride := r.GetAcceptedResponseCount(); hasOverride {
		return nil
	}
	return r.Intact
}
