package apiserver

import (
	"reflect"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// checkRetentionGap refuses to confirm submitted, which is in effect, if the latest action with its effect precedes the
// selection of protocol version 4, and no recorded backup holds that action. Operators do not retain it.
func checkRetentionGap(view *ledger.View, submitted record.Action) error {
	backupSize, err := view.GetBackupSize()
	if err != nil {
		return err
	}
	if hasGap, err := view.HasRetentionGapAt(backupSize); !hasGap || err != nil {
		return err
	}
	index, err := findUnretainedEffect(view, submitted, backupSize)
	if index == 0 || err != nil {
		return err
	}
	return refusal.New(refusal.TooFewOperators, "the change is in effect, but a restore could still undo it, because "+
		"its record at ledger index %d precedes protocol version 4 and no operator stores it; repeat the request once "+
		"`keyforge referee backup --output DIRECTORY` has recorded a backup", index)
}

// findUnretainedEffect returns the ledger index of an action from startIndex on that precedes protocol version 4, and
// on which the effect of submitted depends, or 0.
func findUnretainedEffect(view *ledger.View, submitted record.Action, startIndex uint64) (uint64, error) {
	indices, err := view.ListActionIndices()
	if err != nil {
		return 0, err
	}
	for _, index := range slices.Backward(indices) {
		if index < startIndex {
			break
		}
		entry, err := view.GetRecord(index)
		if err != nil {
			return 0, err
		}
		signed, isAction := entry.Body.(*record.SignedAction)
		if !isAction || !hasEffectOf(signed.Action, submitted) {
			continue
		}
		if precedesSelection, err := view.HasRetentionGapAt(index + 1); precedesSelection || err != nil {
			return index, err
		}
		// The revocation of a whole tenant also depends on those of its other certificates.
		_, revokesTenant := submitted.(*record.RevokeTenant)
		if _, revokesKey := signed.Action.(*record.RevokeTenantKey); !revokesTenant || !revokesKey {
			break
		}
	}
	return 0, nil
}

// hasEffectOf reports whether submitted repeats committed, possibly in another form.
func hasEffectOf(committed, submitted record.Action) bool {
	switch submitted := submitted.(type) {
	case *record.Retire:
		if other, isRetire := committed.(*record.Retire); isRetire && other.Immediate {
			return other.Operator == submitted.Operator
		}
	case *record.AddTenant:
		if other, isRotation := committed.(*record.AddTenantKey); isRotation {
			return other.Party == submitted.Party
		}
	case *record.AddTenantKey:
		if other, isAddition := committed.(*record.AddTenant); isAddition {
			return other.Party == submitted.Party
		}
	case *record.RevokeTenant:
		if other, hasKey := committed.(*record.RevokeTenantKey); hasKey {
			return other.Name == submitted.Name
		}
	case *record.RevokeTenantKey:
		if other, lacksKey := committed.(*record.RevokeTenant); lacksKey {
			return other.Name == submitted.Name
		}
	}
	return reflect.DeepEqual(committed, submitted)
}
