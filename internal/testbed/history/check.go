package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/fuller-keyforge/keyforge/client"
)

// checkTimeout limits one Porcupine search. A search that exceeds it is a violation.
const checkTimeout = time.Minute

var (
	noKey KeyState
	// unobservedKey is the state of a vault after a create whose outcome is unknown.
	unobservedKey = KeyState{Fingerprint: "unobserved"}
)

// keyModel is a write-once register, except that the referee may at any time append a generation
// with the same public key.
var keyModel = porcupine.Model{
	Init: func() any { return noKey },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(KeyState), input.(*Operation)
		switch returned := operation.Key; {
		case operation.Error != "":
			return true, cmp.Or(current, unobservedKey)
		case returned == noKey:
			return current == noKey && operation.Kind == GetKey, current
		case current == noKey:
			return operation.Kind == CreateKey, returned
		default:
			isReshared := returned.PublicKey == current.PublicKey && returned.Generation > current.Generation
			return current == unobservedKey || current == returned || isReshared, returned
		}
	},
}

// verdictModel is a list to which the referee may append at any time.
var verdictModel = porcupine.Model{
	Init: func() any { return []client.Verdict(nil) },
	Step: func(state, input, _ any) (bool, any) {
		current, returned := state.([]client.Verdict), input.(*Operation).Verdicts
		return len(returned) >= len(current) && areVerdictsEqual(returned[:len(current)], current), returned
	},
	Equal: func(first, second any) bool {
		return areVerdictsEqual(first.([]client.Verdict), second.([]client.Verdict))
	},
}

func areVerdictsEqual(first, second []client.Verdict) bool {
	return slices.EqualFunc(first, second, func(a, b client.Verdict) bool {
		a.Time, b.Time = a.Time.UTC(), b.Time.UTC()
		return a == b
	})
}

// Check returns one message for each way in which operations break a promise: a vault whose key
// changed, disappeared or was never requested, and verdicts that were reordered, lost or stale.
func Check(operations []Operation) []string {
	var violations []string
	var verdictReads, keyResults []*Operation
	byVault := make(map[Vault][]*Operation)
	for index := range operations {
		operation := &operations[index]
		if operation.IsResponseInvalid {
			violations = append(violations, fmt.Sprintf("%s of vault %s received an invalid response: %s", operation.Kind,
				operation.Vault, operation.Error))
		}
		switch {
		case operation.Error != "" && operation.Kind != CreateKey: // A failed read has no effect and no result.
		case operation.Kind == ListVerdicts:
			verdictReads = append(verdictReads, operation)
		default:
			byVault[operation.Vault] = append(byVault[operation.Vault], operation)
			keyResults = append(keyResults, operation)
		}
	}
	for vault, vaultOperations := range byVault {
		if err := checkLinearizable(keyModel, vaultOperations); err != nil {
			violations = append(violations, fmt.Sprintf("the key of vault %s is not linearizable: %v", vault, err))
		}
	}
	if err := checkLinearizable(verdictModel, verdictReads); err != nil {
		violations = append(violations, fmt.Sprintf("the verdict list is not linearizable: %v", err))
	}
	slices.Sort(violations)
	return append(violations, checkVerdictFreshness(verdictReads, keyResults)...)
}

func checkLinearizable(model porcupine.Model, operations []*Operation) error {
	operations = removeRedundantReads(operations)
	events := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		events[index] = porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if operation.Error != "" {
			events[index].Return = math.MaxInt64
		}
	}
	result := porcupine.CheckOperationsTimeout(model, events, checkTimeout)
	if result == porcupine.Ok {
		return nil
	}
	descriptions := make([]string, len(operations))
	for index, operation := range operations {
		descriptions[index] = fmt.Sprintf("%s from %v to %v: %s", operation.Kind, operation.Call, operation.Return,
			operation.describeResult())
	}
	return fmt.Errorf("result %s for %s", result, strings.Join(descriptions, "; "))
}

func (o *Operation) describeResult() string {
	switch {
	case o.Error != "":
		return "unknown"
	case o.Kind == ListVerdicts:
		return fmt.Sprint(o.Verdicts)
	case o.Key == noKey:
		return "not found"
	}
	return fmt.Sprint(o.Key)
}

// removeRedundantReads keeps, of the reads with one result, the first to return and the last to be
// called. Neither model ever returns to an earlier state, so the result holds between these two
// points, and every other such read overlaps that interval. Porcupine's memory is quadratic in the
// number of operations, and its time exponential in the reads that an outage makes concurrent.
func removeRedundantReads(operations []*Operation) []*Operation {
	var kept []*Operation
	readsByResult := make(map[string][]*Operation)
	for _, operation := range operations {
		if operation.Kind == CreateKey {
			kept = append(kept, operation)
			continue
		}
		result := operation.describeResult()
		readsByResult[result] = append(readsByResult[result], operation)
	}
	compareCalls := func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) }
	for _, reads := range readsByResult {
		firstReturned := slices.MinFunc(reads, compareReturns)
		kept = append(kept, slices.Compact([]*Operation{firstReturned, slices.MaxFunc(reads, compareCalls)})...)
	}
	slices.SortFunc(kept, compareCalls)
	return kept
}

func compareReturns(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) }

// checkVerdictFreshness checks that keys and verdicts share one order: once a client has received a
// key, every later read shows all verdicts with a lower ledger index.
func checkVerdictFreshness(verdictReads, keyResults []*Operation) []string {
	var allVerdicts []client.Verdict
	for _, read := range verdictReads {
		if len(read.Verdicts) > len(allVerdicts) {
			allVerdicts = read.Verdicts
		}
	}
	slices.SortFunc(keyResults, compareReturns)
	highestIndices := make([]uint64, len(keyResults)+1) // Element i covers the first i results.
	for index, result := range keyResults {
		highestIndices[index+1] = max(highestIndices[index], result.Key.LedgerIndex)
	}
	var violations []string
	for _, read := range verdictReads {
		if len(read.Verdicts) == len(allVerdicts) {
			continue
		}
		acknowledgedIndex := highestIndices[sort.Search(len(keyResults), func(i int) bool {
			return keyResults[i].Return >= read.Call
		})]
		if missing := allVerdicts[len(read.Verdicts)]; missing.LedgerIndex < acknowledgedIndex {
			violations = append(violations,
				fmt.Sprintf(
					"the verdict read at %v is stale: it lacks ledger index %d, and a client had received the key at ledger index %d",
					read.Call, missing.LedgerIndex, acknowledgedIndex))
		}
	}
	return violations
}
