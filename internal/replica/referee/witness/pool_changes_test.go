package witness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	lostAfter       = 30 * time.Second
	coverageProblem = "older than the witnesses' coverage"
)

// isolateOperators drops the messages of the operators of the genesis with ids, and of no others.
func isolateOperators(c *refereetest.Cluster, ids ...protocol.OperatorID) {
	var keys []signature.PublicKey
	for _, id := range ids {
		keys = append(keys, c.Genesis.Operators[id].SigningKey)
	}
	isolateNodes(c, keys)
}

func isolateNodes(c *refereetest.Cluster, keys []signature.PublicKey) {
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.Contains(keys, m.From) || slices.Contains(keys, m.To)
	}
}

// requireKey creates a key, and waits until it is certified.
func requireKey(c *refereetest.Cluster, vaultID string) {
	c.Helper()
	c.Loop.Advance(3 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 20*time.Second))
	(&fixture{Cluster: c}).requireCertification(c.Replicas...)
}

func countOperators(c *refereetest.Cluster, availability record.Availability) (count int) {
	for _, operator := range c.Leader.GetView().Registry.Operators {
		if operator.Availability == availability {
			count++
		}
	}
	return count
}

func TestLossDelayPausesWhileThePoolCannotWitness(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{Settings: machine.Settings{LostAfter: lostAfter}})
	requireKey(c, "before")
	isolateOperators(c, 0, 1, 2, 3)
	c.Loop.Advance(3 * lostAfter)
	c.WaitForLeader()
	c.RequireEqual("the offline count after the outage", countOperators(c, record.AvailabilityOffline), 4)

	isolateOperators(c, 3)
	c.Loop.Advance(5 * time.Second)
	c.WaitForLeader()
	requireKey(c, "after")
	c.RequireEqual("the lost count after the return", countOperators(c, record.AvailabilityLost), 0)
	c.WaitUntil("the absent operator is lost", lostAfter, func() bool {
		return countOperators(c, record.AvailabilityLost) == 1
	})
	c.RequireEqual("the witness count", c.GetMetric(c.Leader, "referee_witnesses"), 4)
	requireKey(c, "last")
}

// commitAvailability does what a leader of protocol version 6 has done during an outage.
func commitAvailability(c *refereetest.Cluster, availability record.Availability, ids ...protocol.OperatorID) {
	for _, id := range ids {
		body := new(record.SetObservedAvailability)
		body.Transitions = []record.Transition{{Operator: id, Availability: availability}}
		size := c.Leader.GetView().Size
		for signer, party := range c.Genesis.Referees[:record.ObservationQuorum] {
			observation := record.Observation{Signer: uint8(signer), LedgerSize: size, Absences: body.Transitions}
			observation.Signature = c.KeyFiles[party.Name].SigningKey.Sign(observation.ComputeDigest(c.Genesis.ClusterID))
			body.Observations = append(body.Observations, observation)
		}
		commitBody(c, body)
	}
}

// commitBody bypasses the leader's refusal of records during an upgrade.
func commitBody(c *refereetest.Cluster, body record.Body) {
	c.Helper()
	size, command := c.Leader.GetView().Size, state.NewCommand(c.ReadWallClock(), body)
	c.RequireSuccess(c.Leader.GetView().CheckCommand(command))
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	c.WaitUntil("the record is committed", time.Second, func() bool { return c.Leader.GetView().Size > size })
}

// upgradeStuckCluster selects version 7 in a ledger of which some entries have only operator 3 as their witness. That
// operator stays away.
func upgradeStuckCluster(t *testing.T) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version6})
	c.RegisterFirstEpochs()
	c.Loop.Advance(time.Second)
	commitOutage(c)
	selectVersion7(c)
	return c
}

func TestSelectionResumesAClusterThatWaitsForASmallSet(t *testing.T) {
	c := upgradeStuckCluster(t)
	c.RequireEqual("the number of unwitnessed entries", c.GetMetric(c.Leader, "referee_unwitnessed_entries"), 0)
	requireProblem(c, coverageProblem, true)
	backup := c.TakeBackup()
	requireProblem(c, coverageProblem, false)
	requireKey(c, "later")
	c.RecoverWithoutLoss(backup)
	c.GetKey(c.Leader, "later")
}

func TestStatusNamesRemovedWitnessesUntilTheyAreReplaced(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	name := c.Genesis.Operators[0].Name
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: name, Immediate: true}))
	requireProblem(c, "too small to replace 1 removed witness: "+name, true)
	c.RequireEqual("the required witness count", c.GetMetric(c.Leader, "referee_required_witnesses"), 3)
	c.AdmitOperator("admitted")
	requireProblem(c, "removed witness", false)
}

// The first set keeps three of its four stores, and the last one four of eight, where a restore needs five.
func TestCoverageWarningExaminesEverySetAfterTheBackup(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.TakeBackup()
	for number := range 4 {
		c.AdmitOperator(fmt.Sprint("admitted-", number))
	}
	requireProblem(c, coverageProblem, false)
	c.CreateKeys(c.Leader, 1)
	for _, id := range []protocol.OperatorID{0, 4, 5, 6} {
		c.EmptyWitnessStore(id)
		c.Loop.Advance(2 * time.Second)
	}
	requireProblem(c, coverageProblem, true)
	c.TakeBackup()
	requireProblem(c, coverageProblem, false)
}

// replaceOperators admits two operators, and retires the first two of the genesis.
func replaceOperators(c *refereetest.Cluster) {
	for id := range 2 {
		c.AdmitOperator(fmt.Sprint("admitted-", id))
	}
	c.Loop.Advance(3 * time.Second)
	for _, admitted := range c.Genesis.Operators[:2] {
		c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: admitted.Name, Immediate: true}))
	}
}

func TestCoverageWarningCountsTheStoresOfFormerWitnesses(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.TakeBackup()
	replaceOperators(c)
	requireProblem(c, coverageProblem, false)
	c.EmptyWitnessStore(0)
	requireProblem(c, coverageProblem, false)
	c.Leader.HandleDisconnect(c.Genesis.Operators[1].SigningKey)
	requireProblem(c, coverageProblem, true)
}

func TestReplicasPassAReplacedSetOfWhichOneDiskKnows(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	stale := []signature.PublicKey{c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey()}
	wiped := []int{slices.Index(c.Replicas, c.Followers[2]), slices.Index(c.Replicas, c.Followers[3])}
	isolateNodes(c, stale)
	replaceOperators(c)
	c.Loop.Advance(10 * time.Second)
	isolateOperators(c, 0, 1)
	c.RestartAllReplicas()
	for _, index := range wiped {
		c.ReplaceDisk(index)
	}
	c.Loop.Advance(10 * time.Second)
	for id := range protocol.OperatorID(2) { // Replicas accept their links once they have the admissions.
		c.RestartOperator(4 + id)
	}
	c.WaitForLeader()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
	requireKey(c, "vault")
}
