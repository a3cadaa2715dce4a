package apiserver_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The replicas present a ledger in which link 0 has their own spending key, and the tenant's recovery key.
func TestKnownIssueHostAcceptsAFalseLinkZero(t *testing.T) {
	var violation error
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("key of the replicas"), nil))
		if _, err := s.connectClient(t, "alice", s.endpoints...).ReplaceSpendingKey(t.Context(), derivePublicKey("next"),
			ledgertest.GetRecoveryKey("alice")); err == nil {
			violation = errors.New("a new host has confirmed a replacement in a chain that pins none of the tenant's keys")
		}
	})
	knownissue.Bug{Name: "false-link-zero"}.ExpectFailure(t, func() error { return violation })
}
