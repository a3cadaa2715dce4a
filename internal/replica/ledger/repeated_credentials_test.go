package ledger_test

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestRequestFromBeforeTheHighestLinkIsNotRepeated(t *testing.T) {
	f := newChainFixture(t)
	request := f.newRequestBy("credential")
	repeat := ledger.NewCommand(ledgertest.Now, new(*request))
	f.CommitBody(request)
	protocoltest.Require(f.GetView().FindRepeatedRequest(repeat))
	f.CommitBody(f.newLink("second", recoveryName))
	f.CommitBody(f.newLink("credential", recoveryName))
	if _, err := f.GetView().FindRepeatedRequest(repeat); err == nil || !strings.Contains(err.Error(), "new request ID") {
		t.Errorf("the error is %v, expected the advice to use a new request ID", err)
	}
	f.CommitBody(f.newRequestBy("credential"))
}
