package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestSessionFromBeforeARecoveryCannotIssue(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version5)
	session := f.OpenSession("vault", group.Ed25519)
	f.commitRecovery(1)
	f.requireRejected(&record.Issue{SessionID: session.SessionID, Key: *session.IssueUnanimous()}, "can only abort")
	f.CommitBody(&record.Abort{SessionID: session.SessionID})
}
