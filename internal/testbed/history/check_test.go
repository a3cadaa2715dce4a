package history

import (
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/client"
)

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
				Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Call: call, Return: call + time.Duration(rapid.IntRange(0, 20).Draw(t, "duration")),
				Fingerprint: rapid.SampledFrom([]string{"a", "a", "", "b"}).Draw(t, "fingerprint"), Verdicts: rapid.SampledFrom(verdictLists).Draw(t, "list"),
			}
		}), 1, 8).Draw(t, "operations")
		var complete []porcupine.Operation
		for _, operation := range operations {
			complete = append(complete, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)})
		}
		if expected, err := porcupine.CheckOperations(model, complete), checkLinearizable(model, operations); expected != (err == nil) {
			t.Fatalf("the complete history is linearizable: %v; the reduced one has error %v", expected, err)
		}
	})
}

func TestFailedCreateMayTakeEffectLaterButOnlyOnce(t *testing.T) {
	operations := []Operation{
		{Kind: CreateKey, Call: 0, Return: 1, Error: "timeout"},
		{Kind: GetKey, Call: 2, Return: 3},
		{Kind: GetKey, Call: 4, Return: 5, Fingerprint: "a"},
	}
	if violations := Check(operations); len(violations) != 0 {
		t.Errorf("violations %q, expected none", violations)
	}
	if violations := Check(append(operations, Operation{Kind: CreateKey, Call: 6, Return: 7, Fingerprint: "b"})); len(violations) != 1 {
		t.Errorf("violations %q, expected one for the second key", violations)
	}
}
