package inventory_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestAdmissionNeedsARecordedBackup(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	requireNeedsBackup := func(description string, expected bool) {
		t.Helper()
		actual := protocoltest.Require(f.Leader.GetView().NeedsBackup(f.Genesis.Administrators[0].Key))
		if actual != expected {
			t.Fatalf("NeedsBackup is %t %s, expected %t", actual, description, expected)
		}
	}
	requireNeedsBackup("for the genesis pool", false)
	for _, name := range []string{"first", "second"} {
		f.admitOperator(name)
		requireNeedsBackup("after an admission", true)
		f.takeRetainedBackup()
		f.createKey(name)
		requireNeedsBackup("after a backup of the admission", false)
	}
}
