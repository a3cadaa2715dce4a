package replication

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

var checksLargeModels = flag.Bool("large-models", false, "also check the models with tens of millions of states")

var (
	// threeReplicas interleaves every step, with warm and cold rejoins and state transfers.
	threeReplicas = model{replicaCount: 3, maxDamaged: 1, budget: modelBudget{campaigns: 1, restarts: 2, transfers: 1}}
	// majorityWiped exceeds the tolerated damage, so the cluster must stall rather than lose an entry.
	majorityWiped = model{replicaCount: 3, maxDamaged: 3, onlyWipes: true, budget: modelBudget{campaigns: 1, restarts: 2}}
	twoElections  = model{replicaCount: 3, maxDamaged: 1, budget: modelBudget{campaigns: 2, restarts: 1, transfers: 1}}
	twoWipes      = model{replicaCount: 5, maxDamaged: 2, onlyWipes: true, onlyCold: true, atomicCopies: true,
		budget: modelBudget{campaigns: 1, restarts: 2}}
)

func checkModels(t *testing.T, models map[string]model) {
	if testing.Short() {
		t.Skip("the model checker is single-threaded and slow under the race detector")
	}
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, counterexample := m.checkModel()
			t.Logf("%d states; counterexample: %s", stateCount, strings.Join(counterexample, "; "))
			if (counterexample == nil) != (m.mutation == mutationNone) {
				t.Fatal("expected a counterexample exactly if a clause of the rule is removed")
			}
		})
	}
}

func TestModelIsSafe(t *testing.T) {
	t.Parallel()
	t.Run("real replicas", checkRollbackSchedules)
	checkModels(t, map[string]model{
		"three replicas": threeReplicas,
		"majority wiped": majorityWiped,
		"two elections":  twoElections,
		"two wipes":      twoWipes,
		"first boot of three": {
			replicaCount: 3, maxDamaged: 1, firstBoot: true, atomicPolls: true,
			budget: modelBudget{campaigns: 2, restarts: 1, transfers: 1},
		},
		"first boot of five": {
			replicaCount: 5, maxDamaged: 2, firstBoot: true, atomicPolls: true, atomicCopies: true,
			budget: modelBudget{campaigns: 1, restarts: 1},
		},
	})
}

func TestLargeModelIsSafe(t *testing.T) {
	if !*checksLargeModels {
		t.Skip("needs -large-models, a few minutes and 4 GB")
	}
	checkModels(t, map[string]model{
		"three replicas": {replicaCount: 3, maxDamaged: 1, budget: modelBudget{campaigns: 2, restarts: 2, transfers: 1}},
		"commands": {replicaCount: 3, maxDamaged: 1, budget: modelBudget{campaigns: 1, commands: 1, restarts: 2,
			transfers: 1}},
		"five replicas": {
			replicaCount: 5, maxDamaged: 2, atomicPolls: true, atomicCopies: true,
			budget: modelBudget{campaigns: 1, restarts: 2, transfers: 1},
		},
		"first boot of five": {
			replicaCount: 5, maxDamaged: 2, firstBoot: true, atomicPolls: true, atomicCopies: true,
			budget: modelBudget{campaigns: 1, restarts: 2},
		},
	})
}

func TestModelFailsWithoutEachClause(t *testing.T) {
	mutateModel := func(m model, mutation modelMutation) model {
		m.mutation = mutation
		return m
	}
	checkModels(t, map[string]model{
		"no rejoin":                    mutateModel(threeReplicas, mutationNoRejoin),
		"warm without commit":          mutateModel(threeReplicas, mutationWarmWithoutCommit),
		"cold skips one peer":          mutateModel(threeReplicas, mutationColdSkipsOnePeer),
		"cold ignores new boots":       mutateModel(twoWipes, mutationColdIgnoresNewBoots),
		"cold keeps its own log":       mutateModel(threeReplicas, mutationColdKeepsOwnLog),
		"cold does not increment term": mutateModel(twoElections, mutationColdDoesNotIncrementTerm),
		"cold counts empty disks":      mutateModel(majorityWiped, mutationColdCountsEmptyDisks),
		"transfer discards any log":    mutateModel(threeReplicas, mutationTransferDiscardsAnyLog),
	})
}

// computeFingerprint hashes the state with its replicas in a canonical order, so that most
// states that differ only by a renaming of replicas are explored once.
func (m *model) computeFingerprint(seed maphash.Seed, s *modelState) uint64 {
	var sortKeys [ReplicaCount]uint64
	for i, r := range s.replicas[:m.replicaCount] {
		r.peers, r.match = uint8(bits.OnesCount8(r.peers)), [ReplicaCount]uint8{}
		sortKeys[i] = r.computeHash()
	}
	var order [ReplicaCount]uint64
	for i := range m.replicaCount {
		key := sortKeys[i]
		for j, other := range s.replicas[:m.replicaCount] {
			key += (sortKeys[j] >> 7) * uint64(other.match[i]<<1|other.peers>>i&1)
		}
		order[i] = key<<3 | uint64(i)
	}
	slices.Sort(order[:m.replicaCount])
	canonical := *s
	for i, key := range order[:m.replicaCount] {
		from, to := &s.replicas[key&7], &canonical.replicas[i]
		*to = *from
		to.peers = 0
		for j, key := range order[:m.replicaCount] {
			to.peers |= from.peers >> (key & 7) & 1 << j
			to.match[j] = from.match[key&7]
		}
	}
	return maphash.Comparable(seed, canonical)
}

func (r *modelReplica) computeHash() (hash uint64) {
	flags := 0
	for _, flag := range [...]bool{r.voted, r.initialized, r.damaged} {
		flags <<= 1
		if flag {
			flags++
		}
	}
	for _, field := range [...]uint64{
		uint64(r.log)<<32 | uint64(r.target), uint64(r.rejoinEntry)<<32 | uint64(flags),
		uint64(r.role)<<32 | uint64(r.term)<<24 | uint64(r.targetTerm)<<16 | uint64(r.initializedCount)<<8 | uint64(r.peers),
	} {
		hash = (hash ^ field) * 0x9e3779b97f4a7c15
		hash ^= hash >> 29
	}
	return hash
}

// checkModel explores every reachable state depth first. It returns their number, and the
// steps to the first violation, if there is one.
func (m *model) checkModel() (stateCount int, counterexample []string) {
	seed, visited := maphash.MakeSeed(), map[uint64]struct{}{}
	var explore modelVisitor
	explore = func(s *modelState, action string, replica, peer int) {
		if counterexample != nil {
			return
		}
		fingerprint := m.computeFingerprint(seed, s)
		if _, found := visited[fingerprint]; found {
			return
		}
		visited[fingerprint] = struct{}{}
		if violation := m.findViolation(s); violation != violationNone {
			counterexample = []string{[...]string{"", "two leaders in one term", "a committed entry is lost"}[violation]}
		} else {
			m.visitSuccessors(s, explore)
		}
		if counterexample != nil {
			step := fmt.Sprintf("%d %s", replica+1, action)
			if peer != replica {
				step += fmt.Sprintf(" %d", peer+1)
			}
			counterexample = slices.Insert(counterexample, 0, step)
		}
	}
	initial := m.buildInitialState()
	m.visitSuccessors(&initial, explore)
	return len(visited), counterexample
}
