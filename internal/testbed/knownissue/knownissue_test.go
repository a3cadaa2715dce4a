package knownissue_test

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

type recorder struct {
	*testing.T
	hasFailed bool
}

func (r *recorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectedFailurePassesOnlyIfTheBugOccurs(t *testing.T) {
	showBug, missBug := func() error { return errors.New("violation") }, func() error { return nil }
	skipTest := func() error { runtime.Goexit(); return nil }
	for name, test := range map[string]struct {
		attempt        func() error
		expectsFailure bool
	}{
		"shown":   {attempt: showBug},
		"fixed":   {attempt: missBug, expectsFailure: true},
		"skipped": {attempt: skipTest, expectsFailure: true},
	} {
		reporter := &recorder{T: t}
		var group sync.WaitGroup
		group.Go(func() { knownissue.Bug{Name: name}.ExpectFailure(reporter, test.attempt) })
		group.Wait()
		if reporter.hasFailed != test.expectsFailure {
			t.Errorf("%s: the failure is %t, expected %t", name, reporter.hasFailed, test.expectsFailure)
		}
	}
}
