package cli

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestOnlyALossThatNoRecoveryExplainsIsUnrecorded(t *testing.T) {
	type listing = keyforgev1.ListMissingKeysResponse
	issued := []*keyforgev1.MissingKey{{LedgerIndex: 40}}
	for name, test := range map[string]struct {
		missing      *listing
		version      protocol.Version
		expectsError bool
	}{
		"issued key":           {&listing{Keys: issued}, protocol.Version4, true},
		"key at version 3":     {&listing{Keys: issued}, protocol.Version3, false},
		"key after a recovery": {&listing{Keys: issued, LatestRestartTerm: 1}, protocol.Version4, false},
		"open session":         {&listing{Keys: []*keyforgev1.MissingKey{{}}}, protocol.Version4, false},
		"abandoned record":     {&listing{Records: []*keyforgev1.MissingRecord{{Abandoned: true}}}, protocol.Version4, false},
		"record after a recovery": {&listing{Records: []*keyforgev1.MissingRecord{{}}, LatestRestartTerm: 1},
			protocol.Version4, true},
	} {
		if err := checkUnrecordedLoss(test.missing, test.version); (err != nil) != test.expectsError {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, test.expectsError)
		}
	}
}
