package failstop

import (
	"errors"
	"slices"
	"testing"
)

func TestRunReturnsTheCauseOfAStopAfterThePendingCleanups(t *testing.T) {
	var calls []string
	addCleanup := func(name string) func() error {
		return AddCleanup(func() error {
			calls = append(calls, name)
			return nil
		})
	}
	cause := errors.New("injected failure")
	err := Run(func() error {
		addCleanup("outer")
		if err := addCleanup("completed")(); err != nil {
			return err
		}
		addCleanup("inner")
		go Stop(cause)
		select {}
	})
	if expected := []string{"completed", "inner", "outer"}; !errors.Is(err, cause) || !slices.Equal(calls, expected) {
		t.Errorf("Run returned %v after the cleanups %v, expected %v after %v", err, calls, cause, expected)
	}
}
