package record

import (
	"math"
	"testing"
)

func TestEveryRecordKindHasALossRule(t *testing.T) {
	for kind := range math.MaxUint8 + 1 {
		switch body, found := bodyKinds.NewValue(uint8(kind)); body.(type) {
		case *SignedAction, variant: // A variant decodes as its base.
		default:
			if found && GetLossRule(body) == 0 {
				t.Errorf("record kind %d (%T) has no loss rule; add it to prototypesByLossRule", kind, body)
			}
		}
	}
}

func TestEveryActionKindIsReinstated(t *testing.T) {
	for kind := range math.MaxUint8 + 1 {
		action, found := actionKinds.NewValue(uint8(kind))
		if found && GetLossRule(&SignedAction{Action: action}) != LossReinstated {
			t.Errorf("action kind %d (%T) is not listed under LossReinstated in prototypesByLossRule", kind, action)
		}
	}
}

func TestNoKindHasTwoLossRules(t *testing.T) {
	prototypeCount := 0
	for _, prototypes := range prototypesByLossRule {
		prototypeCount += len(prototypes)
	}
	if prototypeCount != len(lossRuleByType) {
		t.Errorf("prototypesByLossRule has %d elements for %d kinds", prototypeCount, len(lossRuleByType))
	}
}
