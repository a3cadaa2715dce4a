package cheat

import (
	"errors"
	"io/fs"
	"testing"
)

func TestPlanReaderReadsEachPlanOnce(t *testing.T) {
	directory := t.TempDir()
	reader := NewPlanReader(directory)
	defer reader.Close()
	if _, err := reader.ReadPlan(); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the error without a plan is %v, expected %v", err, fs.ErrNotExist)
	}
	for seed := range uint64(3) {
		if err := WritePlan(directory, &Plan{Seed: seed}); err != nil {
			t.Fatal(err)
		}
		first, firstErr := reader.ReadPlan()
		second, secondErr := reader.ReadPlan()
		if err := errors.Join(firstErr, secondErr); err != nil {
			t.Fatal(err)
		}
		if first.Seed != seed || second != first {
			t.Errorf("the plans are %p with seed %d and %p, expected one with seed %d", first, first.Seed, second, seed)
		}
	}
}
