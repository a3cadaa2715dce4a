// Package knownissue runs the expected-failure tests of the open bugs in docs/known-issues.md.
package knownissue

// Reporter is the part of testing.TB that the package uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Bug is an open bug.
type Bug struct {
	Name string
}

// ExpectFailure runs attempt, which returns the violation that it has observed, or nil. It fails the test once the bug
// is gone. attempt reports an error of its setup to the test as usual, so that such an error never counts as the bug.
func (b Bug) ExpectFailure(t Reporter, attempt func() (violation error)) {
	t.Helper()
	hasReturned := false
	defer func() {
		if !hasReturned {
			t.Errorf("the attempt to show known issue %s was skipped or ended early", b.Name)
		}
	}()
	violation := attempt()
	hasReturned = true
	if violation != nil {
		t.Logf("known issue %s: %v", b.Name, violation)
	} else {
		t.Errorf("known issue %s did not occur; if it is fixed, make this a normal test and delete its entry", b.Name)
	}
}
