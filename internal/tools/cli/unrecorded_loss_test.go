package cli

import (
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestOnlyARepetitionSucceedsOnAServingReferee(t *testing.T) {
	type request struct {
		*keyforgev1.ListMissingKeysResponse
		receipt recoveryReceipt
		status  *keyforgev1.GetStatusResponse
	}
	const restartTerm = 1000
	now := time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)
	addKey := func(key *keyforgev1.MissingKey) func(*request) {
		return func(r *request) { r.Keys = append(r.Keys, key) }
	}
	selectVersion3 := func(term uint64) func(*request) {
		return func(r *request) { r.LatestRestartTerm, r.status.ProtocolVersion, r.status.Term = 0, 3, term }
	}
	for name, test := range map[string]struct {
		edit         func(*request)
		isRepetition bool
	}{
		"same listing":       {func(*request) {}, true},
		"reinstated entries": {func(r *request) { r.Records, r.ClosedVaults = nil, nil }, true},
		"earlier generation": {addKey(&keyforgev1.MissingKey{PublicKey: "a", LedgerIndex: 39}), true},
		"earlier reshare": {func(r *request) {
			r.Keys[0].Generation = 10
			r.receipt.EntryIDs = listEntryIDs(r.ListMissingKeysResponse)
			addKey(&keyforgev1.MissingKey{PublicKey: "b", Generation: 9, Reshare: true, Abandoned: true})(r)
		}, true},
		"version 3": {selectVersion3(restartTerm + 1), true},
		"no receipt, and an empty listing": {func(r *request) {
			r.receipt, r.Keys, r.Records, r.ClosedVaults = recoveryReceipt{}, nil, nil, nil
		}, false},
		"issued key":               {addKey(&keyforgev1.MissingKey{PublicKey: "d", LedgerIndex: 40}), false},
		"key without ledger index": {addKey(&keyforgev1.MissingKey{PublicKey: "d"}), false},
		"key after choose-branch":  {addKey(&keyforgev1.MissingKey{PublicKey: "d", Abandoned: true}), false},
		"later reshare":            {addKey(&keyforgev1.MissingKey{PublicKey: "b", Generation: 2, Reshare: true}), false},
		"closing":                  {func(r *request) { r.ClosedVaults[0].PublicKey = "a" }, false},
		"record":                   {func(r *request) { r.Records[0].Time = "later" }, false},
		"misdated record":          {func(r *request) { r.Records[0].Time, r.Records[0].Abandoned = "earlier", true }, false},
		"another source":           {func(r *request) { r.receipt.Source = "referee-2" }, false},
		"expired receipt":          {func(r *request) { r.receipt.Time = now.Add(-recoveryValidity - 1) }, false},
		"unrecorded recovery":      {func(r *request) { r.LatestRestartTerm-- }, false},
		"no recovery at version 3": {selectVersion3(5), false},
	} {
		r := &request{ListMissingKeysResponse: &keyforgev1.ListMissingKeysResponse{LatestRestartTerm: restartTerm,
			Keys: []*keyforgev1.MissingKey{{PublicKey: "b", Generation: 1, Reshare: true},
				{PublicKey: "a", Generation: 1, LedgerIndex: 40}},
			ClosedVaults: []*keyforgev1.MissingKey{{PublicKey: "c"}},
			Records:      []*keyforgev1.MissingRecord{{Description: "revocation"}}},
			status: &keyforgev1.GetStatusResponse{ProtocolVersion: uint32(protocol.Version4), Term: restartTerm + 1}}
		r.receipt = recoveryReceipt{Source: "referee-1", RestartTerm: restartTerm, Time: now.Add(-time.Minute),
			EntryIDs: listEntryIDs(r.ListMissingKeysResponse)}
		test.edit(r)
		if r.receipt.coversRequest("referee-1", now, r.ListMissingKeysResponse, r.status) != test.isRepetition {
			t.Errorf("%s: coversRequest returns %t, expected %t", name, !test.isRepetition, test.isRepetition)
		}
	}
}

// The abandoned entries of a second fork may have reached no operator, so that the listing shows nothing new.
func TestSecondForkDoesNotPassAsARepetition(t *testing.T) {
	receipt := recoveryReceipt{RestartTerm: 1000}
	for name, test := range map[string]struct {
		acceptedTerms []uint64
		remedy        string
		isRepetition  bool
	}{
		"no restart":            {[]uint64{1000, 1000, 1000, 1000, 1000}, "", true},
		"one restart, one down": {[]uint64{1000, 0, 1000, 1000}, "", true},
		"three restarts":        {[]uint64{1000, 0, 0, 0, 1000}, "", false},
		"five restarts":         {[]uint64{0, 0, 0, 0, 0}, "", false},
		"earlier recovery":      {[]uint64{999, 999, 999, 999, 999}, "", false},
		"running fork":          {[]uint64{1000, 1000, 1000, 1000, 1000}, certification.ForkRemedy, false},
	} {
		statuses := make(replicaStatuses)
		for endpoint, term := range test.acceptedTerms {
			statuses[endpoint] = &keyforgev1.GetStatusResponse{AcceptedRestartTerm: term}
		}
		statuses[1].Problems = []*keyforgev1.Problem{{Remedy: test.remedy}}
		if receipt.coversProcesses(statuses) != test.isRepetition {
			t.Errorf("%s: coversProcesses returns %t, expected %t", name, !test.isRepetition, test.isRepetition)
		}
	}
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
