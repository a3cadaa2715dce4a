package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newVersion3Fixture(cluster *protocoltest.Cluster) fixture {
	cluster.Genesis.ProtocolVersion = protocol.Version3
	return fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

func (f fixture) signObservation(signer uint8, absences ...record.Transition) record.Observation {
	observation := record.Observation{Signer: signer, LedgerSize: f.GetView().Size, Absences: absences}
	observation.Signature = protocoltest.NewKey(f.Genesis.Referees[signer].Name).Sign(
		observation.ComputeDigest(f.Genesis.ClusterID))
	return observation
}

func (f fixture) newObservedTransition(
	operator protocol.OperatorID, availability record.Availability,
) *record.SetObservedAvailability {
	body := new(record.SetObservedAvailability)
	body.Transitions = []record.Transition{{Operator: operator, Availability: availability}}
	for signer := range uint8(3) {
		body.Observations = append(body.Observations, f.signObservation(signer, body.Transitions...))
	}
	return body
}

func (f fixture) retireOperator(id protocol.OperatorID, isImmediate bool) {
	f.CommitBody(f.SignAction(&record.Retire{Operator: f.Genesis.Operators[id].Name, Immediate: isImmediate}))
}

// abortNextSession returns the members of the aborted session.
func (f fixture) abortNextSession(vaultID string) []record.EpochID {
	session := f.commitOpen(vaultID)
	f.CommitBody(&record.Abort{SessionID: session.ID})
	return session.Members
}

func (f fixture) scanForRepairs(minLiveHolderCount int) *repairResult {
	return runRepairScan(f.GetView(), minLiveHolderCount, 100)
}

func requireMembers(t *testing.T, actual, expected []record.EpochID) {
	t.Helper()
	requireEqual(t, "the committee", fmt.Sprint(actual), fmt.Sprint(expected))
}

func TestAbortsRotationsAndAbsencesKeepTheMembers(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(30, 7, 5))
	expected := f.commitUnsignedKey("vault").Members
	for range 3 {
		requireMembers(t, f.abortNextSession("vault"), expected)
	}
	f.CommitBody(f.newRegistration(expected[0].Operator, 2))
	f.CommitBody(f.newObservedTransition(expected[1].Operator, record.AvailabilityOffline))
	expected[0].Epoch = 2
	requireMembers(t, f.commitUnsignedKey("vault").Members, expected)
}

func TestKeyOfVersion2KeepsItsMembersAndReplacesEarlierDepartures(t *testing.T) {
	f := newFixture(30, 7, 5)
	before := f.commitUnsignedKey("vault").Members
	f.retireOperator(before[0].Operator, true)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	requireEqual(t, "the repair count at version 3", len(f.scanForRepairs(6).keys), 1)
	after := f.commitUnsignedKey("vault").Members
	requireMembers(t, after[1:], before[1:])
	requireEqual(t, "the index of the retired operator", state.FindMember(after, before[0].Operator), 0)
}

func TestReplacementDependsOnNeitherAttemptNorAbsence(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(30, 7, 5))
	original := f.commitUnsignedKey("vault").Members
	f.retireOperator(original[0].Operator, false)
	f.retireOperator(original[1].Operator, true)
	expected := f.abortNextSession("vault")
	requireMembers(t, expected[2:], original[2:])
	f.CommitBody(f.newObservedTransition(expected[0].Operator, record.AvailabilityOffline))
	requireMembers(t, f.abortNextSession("vault"), expected)
	f.CommitBody(f.newObservedTransition(expected[0].Operator, record.AvailabilityLost))
	requireEqual(t, "the replacement after the first is lost", f.commitUnsignedKey("vault").Members[0], expected[1])
	requireEqual(t, "the repair count after one reshare", f.scanForRepairs(7).Repairable.Count, 0)
}

func TestAbsenceOfANonMemberDoesNotChangeADraw(t *testing.T) {
	expected := newVersion3Fixture(ledgertest.NewCluster(30, 7, 5)).commitOpen("vault").Members
	f := newVersion3Fixture(ledgertest.NewCluster(30, 7, 5))
	for id := range protocol.OperatorID(8) {
		if state.FindMember(expected, id) == 0 {
			f.CommitBody(f.newObservedTransition(id, record.AvailabilityOffline))
		}
	}
	requireMembers(t, f.commitOpen("vault").Members, expected)
}

func TestRankedDrawsAreUniformAndRespectDomains(t *testing.T) {
	f := newVersion3Fixture(newClusterInDomains(7, 5, 4, 4, 4, 4, 4))
	var drawCounts [20]int
	for index := range 1000 {
		var domainSizes [5]int
		for _, member := range f.commitOpen(fmt.Sprint("vault-", index)).Members {
			drawCounts[member.Operator]++
			domainSizes[member.Operator/4]++
		}
		requireEqual(t, "the size of the largest domain", slices.Max(domainSizes[:]), 2)
	}
	// The standard deviation is 15.
	if slices.Min(drawCounts[:]) < 275 || slices.Max(drawCounts[:]) > 425 {
		t.Fatalf("drawCounts is %v, expected about 350 each", drawCounts)
	}
}

func TestReshareWaitsForAnEligibleReplacement(t *testing.T) {
	f := newVersion3Fixture(newClusterInDomains(4, 3, 2, 3, 3, 3))
	members := f.commitUnsignedKey("vault").Members
	departing, spare := protocol.OperatorID(0), protocol.OperatorID(1)
	if state.FindMember(members, departing) == 0 {
		departing, spare = spare, departing
	}
	f.CommitBody(f.newObservedTransition(spare, record.AvailabilityLost))
	f.retireOperator(departing, false)
	f.requireCommandRejection(t, f.NewOpenCommand("vault", group.Ed25519), state.ErrNoCommittee)
	requireEqual(t, "the keys without a replacement", f.scanForRepairs(4).WithoutReplacement.Count, 1)
	f.setAvailability(record.AvailabilityOnline, spare)
	members[state.FindMember(members, departing)-1].Operator = spare
	requireMembers(t, f.commitUnsignedKey("vault").Members, members)
}

func TestRetirementWaitsForEveryKeyThatIsNotExempt(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	moving, exempt := f.commitUnsignedKey("moving"), f.commitUnsignedKey("exempt")
	operator := moving.Members[slices.IndexFunc(moving.Members, func(member record.EpochID) bool {
		return slices.Contains(exempt.Members, member)
	})].Operator
	f.retireOperator(operator, false)
	requireBlocked := func(expectedKeyCount uint64) {
		t.Helper()
		f.requireRejection(t, &record.CompleteRetirement{Operator: operator, ScanSize: f.GetView().Size},
			state.ErrEpochInUse)
		report := f.scanForRepairs(6)
		requireEqual(t, "the proposed retirements", len(report.Retirements), 0)
		requireEqual(t, "the blocking keys", report.BlockingRetirement.Count, expectedKeyCount)
	}
	requireBlocked(2)
	f.requireRejection(t, f.SignAction(&record.ExemptKeys{IssueIndices: []uint64{exempt.OpenIndex}}),
		state.ErrUnknownTarget)
	f.CommitBody(f.SignAction(&record.ExemptKeys{IssueIndices: []uint64{exempt.CloseIndex, exempt.CloseIndex}}))
	requireBlocked(1)
	f.commitUnsignedKey("moving")
	f.CommitBody(f.scanForRepairs(6).Retirements[0])
}

func TestAbsenceNeedsThreeCurrentObservations(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	f.requireRejection(t, &f.newObservedTransition(0, record.AvailabilityOffline).SetAvailability, state.ErrStale)
	valid := f.newObservedTransition(0, record.AvailabilityLost)
	requireRejected := func(cause error, third ...record.Observation) {
		t.Helper()
		f.requireRejection(t, &record.SetObservedAvailability{SetAvailability: valid.SetAvailability,
			Observations: slices.Concat(valid.Observations[:2], third)}, cause)
	}
	forged := valid.Observations[2]
	forged.Signer++
	requireRejected(state.ErrStale)
	requireRejected(state.ErrInvalid, valid.Observations[1])
	requireRejected(state.ErrInvalid, forged)
	requireRejected(state.ErrStale, f.signObservation(2, record.Transition{Availability: record.AvailabilityOffline}))
	requireRejected(state.ErrStale, f.newObservedTransition(1, record.AvailabilityLost).Observations[2])
	f.CommitBody(valid)
	f.setAvailability(record.AvailabilityOnline, 0)
	f.requireRejection(t, valid, state.ErrStale)

	later, observations := *f.GetView(), f.newObservedTransition(1, record.AvailabilityLost).Observations
	later.Size += state.MaxObservationAge + 1
	requireEqual(t, "the availability by expired observations", later.TallyObservations(observations).GetConfirmed(1),
		record.AvailabilityOnline)
}
