package record

import (
	"slices"
	"strconv"
	"strings"
)

// The overrides of a recovery are elements of RecoverReferee.Intact that contain "=", which no name does. A new field
// would keep the nodes and checkers of protocol version 4 from decoding the record.
const (
	responseOverridePrefix = "responses="
	// ErasedSecretsOverride lets a lossy recovery continue from a ledger that lacks the latest recorded backup.
	ErasedSecretsOverride = "erased-secrets=accepted"
	// LostEntriesOverride lets a recovery continue from intact disks that lack entries which operators have seen.
	LostEntriesOverride = "lost-entries=accepted"
)

// AddOverride makes the administrators' signatures cover override.
func (r *RecoverReferee) AddOverride(override string) {
	r.Intact = append(slices.Clip(r.Intact), override)
}

// SetAcceptedResponseCount lets a lossy recovery continue once count operators have returned their records, although
// those may lack a confirmed one.
func (r *RecoverReferee) SetAcceptedResponseCount(count uint16) {
	r.AddOverride(responseOverridePrefix + strconv.Itoa(int(count)))
}

// GetAcceptedResponseCount returns the argument of SetAcceptedResponseCount, if that was called.
func (r *RecoverReferee) GetAcceptedResponseCount() (count int, isSet bool) {
	for _, element := range r.Intact {
		if count, isSet = parseResponseOverride(element); isSet && r.RestartTerm != 0 {
			return count, true
		}
	}
	return 0, false
}

func parseResponseOverride(element string) (count int, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(element, responseOverridePrefix)
	parsed, err := strconv.ParseUint(digits, 10, 16)
	return int(parsed), hasPrefix && err == nil
}

// ListIntactReplicas returns Intact without the overrides that apply to this kind of recovery.
func (r *RecoverReferee) ListIntactReplicas() []string {
	return slices.DeleteFunc(slices.Clone(r.Intact), func(element string) bool {
		if r.RestartTerm == 0 {
			return element == LostEntriesOverride
		}
		_, isResponseOverride := parseResponseOverride(element)
		return isResponseOverride || element == ErasedSecretsOverride
	})
}
