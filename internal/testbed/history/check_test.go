package history

import (
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/client"
)

var (
	firstKey    = KeyState{PublicKey: "a", Fingerprint: "first"}
	resharedKey = KeyState{PublicKey: "a", Generation: 1, Fingerprint: "reshared"}
	otherKey    = KeyState{PublicKey: "b", Generation: 2, Fingerprint: "other"}
)

func TestGenerationOnlyGrows(t *testing.T) {
	operations := []Operation{{Kind: CreateKey, Call: 0, Return: 1, Key: firstKey}, {Kind: GetKey, Call: 2, Return: 3,
		Key: resharedKey}}
	for key, expectedCount := range map[KeyState]int{resharedKey: 0, firstKey: 1, otherKey: 1} {
		if violations := Check(append(operations, Operation{Kind: GetKey, Call: 4, Return: 5, Key: key})); len(
			violations) != expectedCount {
			t.Errorf("last read %v: violations %q, expected %d", key, violations, expectedCount)
		}
	}
}

func TestRemovingRedundantReadsPreservesResult(t *testing.T) {
	verdictLists := [][]client.Verdict{nil, {{LedgerIndex: 1}}, {{LedgerIndex: 1}, {LedgerIndex: 2}}, {{LedgerIndex: 2}}}
	rapid.Check(t, func(t *rapid.T) {
		model, kinds := keyModel, []Kind{CreateKey, GetKey, GetKey, GetKey}
		if rapid.Bool().Draw(t, "verdicts") {
			model, kinds = verdictModel, []Kind{ListVerdicts}
		}
		operations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *Operation {
			call := time.Duration(rapid.IntRange(0, 20).Draw(t, "call"))
			return &Operation{
				Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Call: call,
				Return:   call + time.Duration(rapid.IntRange(0, 20).Draw(t, "duration")),
				Key:      rapid.SampledFrom([]KeyState{firstKey, firstKey, noKey, resharedKey, otherKey}).Draw(t, "key"),
				Verdicts: rapid.SampledFrom(verdictLists).Draw(t, "list"),
			}
		}), 1, 8).Draw(t, "operations")
		var complete []porcupine.Operation
		for _, operation := range operations {
			complete = append(complete, porcupine.Operation{Input: operation, Call: int64(operation.Call),
				Return: int64(operation.Return)})
		}
		if expected, err := porcupine.CheckOperations(model, complete),
			checkLinearizable(model, operations); expected != (err == nil) {
			t.Fatalf("the complete history is linearizable: %v; the reduced one has error %v", expected, err)
		}
	})
}

func TestFailedCreateMayTakeEffectLaterButOnlyOnce(t *testing.T) {
	operations := []Operation{
		{Kind: CreateKey, Call: 0, Return: 1, Error: "timeout"},
		{Kind: GetKey, Call: 2, Return: 3},
		{Kind: GetKey, Call: 4, Return: 5, Key: firstKey},
	}
	if violations := Check(operations); len(violations) != 0 {
		t.Errorf("violations %q, expected none", violations)
	}
	if violations := Check(append(operations, Operation{Kind: CreateKey, Call: 6, Return: 7, Key: otherKey})); len(
		violations) != 1 {
		t.Errorf("violations %q, expected one for the second key", violations)
	}
}
