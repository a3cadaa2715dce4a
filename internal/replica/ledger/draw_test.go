package ledger_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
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

// countDraws returns how often each operator is in the next drawCount committees of a vault, and the most members of
// one domain.
func (f fixture) countDraws(
	t *testing.T, vaultID string, drawCount int,
) (counts map[protocol.OperatorID]int, maxDomainSize int) {
	counts = map[protocol.OperatorID]int{}
	for range drawCount {
		session, domainSizes, members := f.commitOpen(vaultID), map[string]int{}, map[protocol.OperatorID]bool{}
		for _, member := range session.Members {
			domain := f.Genesis.Operators[member.Operator].FailureDomain
			counts[member.Operator]++
			domainSizes[domain]++
			members[member.Operator], maxDomainSize = true, max(maxDomainSize, domainSizes[domain])
		}
		requireEqual(t, "distinct member count", len(members), int(f.Genesis.CommitteeSize))
		f.CommitBody(&record.Abort{SessionID: session.ID})
	}
	return counts, maxDomainSize
}

func (f fixture) requireSkipped(t *testing.T, vaultID string, expected ...protocol.OperatorID) {
	t.Helper()
	counts, _ := f.countDraws(t, vaultID, 100)
	var skipped []protocol.OperatorID
	for id := range protocol.OperatorID(len(f.Operators)) {
		if counts[id] == 0 {
			skipped = append(skipped, id)
		}
	}
	requireEqual(t, "skipped operators", fmt.Sprint(skipped), fmt.Sprint(expected))
}

func TestDrawIsUniform(t *testing.T) {
	const operatorCount, drawCount, probability = 60, 1000, 31.0 / 60
	counts, _ := newFixture(operatorCount, 31, 21).countDraws(t, "vault", drawCount)
	deviation, values := math.Sqrt(drawCount*probability*(1-probability)), slices.Sorted(maps.Values(counts))
	if len(values) != operatorCount || float64(values[0]) < drawCount*probability-4*deviation ||
		float64(values[operatorCount-1]) > drawCount*probability+4*deviation {
		t.Errorf("draw counts %v are not all within 4 standard deviations of %.0f", values, drawCount*probability)
	}
}

// The reference is the dense shuffle that docs/formats.md specifies.
func TestDrawMatchesTheSpecification(t *testing.T) {
	f := fixture{ledgertest.NewFixture(newClusterInDomains(7, 5, 20, 3, 3, 3), kvtest.NewMemory())}
	for number := range 50 {
		result := f.CommitCommand(f.NewOpenCommand(fmt.Sprint(number), group.Ed25519))
		seed := protocoltest.Require(result.Command.Body.(*record.Open).DrawProof.ComputeOutput())
		pool, domainSizes := slices.Clone(f.GetView().Registry.Operators), map[string]int{}
		var expected []record.EpochID
		for step := 0; len(expected) < 7; step++ {
			block := protocol.ComputeDigest("draw-block", seed[:], []byte{byte(step / 4)})
			other := step + int(binary.BigEndian.Uint64(block[step%4*8:])%uint64(len(pool)-step))
			pool[step], pool[other] = pool[other], pool[step]
			domainSizes[pool[step].FailureDomain]++
			if domainSizes[pool[step].FailureDomain] <= 2 {
				expected = append(expected, record.EpochID{Operator: pool[step].ID, Epoch: 1})
			}
		}
		requireEqual(t, "committee", fmt.Sprint(result.Session.Members), fmt.Sprint(expected))
	}
}

func TestFailureDomainBoundIsRelaxedOnlyAsFarAsTheGenesisAccepts(t *testing.T) {
	cluster := newClusterInDomains(7, 5, 8, 8, 8)
	strict := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	strict.requireCommandRejection(t, strict.NewOpenCommand("vault", group.Ed25519), state.ErrNoCommittee)
	cluster.Genesis.AcceptFailureDomainRisk = true
	_, maxDomainSize := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}.countDraws(t, "vault", 50)
	requireEqual(t, "most members of one domain", maxDomainSize, 3)
}

func TestAtMostAFifthOfThePoolIsSkipped(t *testing.T) {
	f := newFixture(15, 4, 3)
	f.commitUnsignedKey("issued")
	f.setAvailability(record.AvailabilityOffline, 9)
	f.setAvailability(record.AvailabilityOffline, 4, 3, 2)
	f.requireSkipped(t, "new", 2, 3, 9)
	f.requireSkipped(t, "issued", 2, 3, 9)
	f.setAvailability(record.AvailabilityLost, 10, 11, 12, 13)
	f.requireSkipped(t, "new", 10, 11, 12)
	f.requireSkipped(t, "issued", 10, 11, 12, 13)
	f.setAvailability(record.AvailabilityOnline, 2, 3, 4, 9, 10, 11, 12, 13)
	f.requireSkipped(t, "new")
	f.requireRejection(t, &record.SetAvailability{Transitions: []record.Transition{{Operator: 2}}},
		state.ErrAlreadyApplied)
	f.requireRejection(t, &record.SetAvailability{Transitions: []record.Transition{{Operator: 2, Availability: 3}}},
		state.ErrInvalid)
}

func TestSkippingLeavesACommittee(t *testing.T) {
	f := fixture{ledgertest.NewFixture(newClusterInDomains(4, 3, 2, 4, 4, 5), kvtest.NewMemory())}
	f.setAvailability(record.AvailabilityOffline, 0, 1, 2)
	f.requireSkipped(t, "vault", 0, 2)
}
