package cli

import (
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestOnlyALossThatNoRecoveryExplainsIsUnrecorded(t *testing.T) {
	type listing = keyforgev1.ListMissingKeysResponse
	issued := []*keyforgev1.MissingKey{{LedgerIndex: 40}}
	restartTerm := record.ChooseRestartTerm(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC), 0)
	for name, test := range map[string]struct {
		missing      *listing
		version      protocol.Version
		term         uint64
		expectsError bool
	}{
		"issued key":                   {&listing{Keys: issued}, protocol.Version4, 5, true},
		"key at version 3":             {&listing{Keys: issued}, protocol.Version3, 5, true},
		"key of an aborted session":    {&listing{Keys: []*keyforgev1.MissingKey{{}}}, protocol.Version4, 5, false},
		"issued and aborted keys":      {&listing{Keys: []*keyforgev1.MissingKey{issued[0], {}}}, protocol.Version4, 5, true},
		"closing":                      {&listing{ClosedVaults: issued}, protocol.Version5, 5, true},
		"key after a recovery":         {&listing{Keys: issued, LatestRestartTerm: 1}, protocol.Version4, 5, false},
		"unrecorded recovery":          {&listing{Keys: issued}, protocol.Version3, restartTerm, false},
		"unrecorded recovery, upgrade": {&listing{Keys: issued}, protocol.Version5, restartTerm, false},
		"abandoned record": {&listing{Records: []*keyforgev1.MissingRecord{{Abandoned: true}}},
			protocol.Version4, 5, false},
		"record after a recovery": {&listing{Records: []*keyforgev1.MissingRecord{{}}, LatestRestartTerm: 1},
			protocol.Version4, restartTerm, true},
	} {
		status := &keyforgev1.GetStatusResponse{ProtocolVersion: uint32(test.version), Term: test.term}
		if err := checkUnrecordedLoss(test.missing, status); (err != nil) != test.expectsError {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, test.expectsError)
		}
	}
}

// Another branch has issued the key, but no operator has its outcome. The listing equals that of an aborted session.
func TestKeyOfAnotherBranchWithoutLedgerIndexIsUnrecorded(t *testing.T) {
	missing := &keyforgev1.ListMissingKeysResponse{Keys: []*keyforgev1.MissingKey{{}}}
	status := &keyforgev1.GetStatusResponse{ProtocolVersion: uint32(protocol.Version4), Term: 5}
	knownissue.Bug{Name: "fork-check-ignores-key-without-index"}.ExpectFailure(t, func() error {
		if checkUnrecordedLoss(missing, status) == nil {
			return errors.New("checkUnrecordedLoss accepts a missing key with ledger index 0")
		}
		return nil
	})
}

func TestServingBranchNeedsAsManyResponsesAsARecovery(t *testing.T) {
	genesis := &protocol.Genesis{CommitteeSize: 31, Threshold: 21}
	for name, test := range map[string]struct {
		responseCount uint32
		version       protocol.Version
		flags         recoverFlags
		expectsError  bool
	}{
		"no response":      {0, protocol.Version5, recoverFlags{}, true},
		"below the quorum": {20, protocol.Version4, recoverFlags{}, true},
		"quorum":           {21, protocol.Version5, recoverFlags{}, false},
		"override":         {18, protocol.Version5, recoverFlags{acceptedResponseCount: 18}, false},
		"version 3":        {0, protocol.Version3, recoverFlags{}, false},
	} {
		missing := &keyforgev1.ListMissingKeysResponse{OperatorCount: 31, RespondingOperatorCount: test.responseCount}
		status := &keyforgev1.GetStatusResponse{ProtocolVersion: uint32(test.version)}
		if err := checkServingBranch(missing, status, genesis, &test.flags); (err != nil) != test.expectsError {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, test.expectsError)
		}
	}
}
