package apiserver_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// commitAuthorizations returns the ledger indices of count signing authorizations of alice.
func (s *service) commitAuthorizations(count int) (indices []uint64) {
	f, credential := s.fixture, protocoltest.NewKey("credential").GetSigner()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(), credential, nil))
	publicKey := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519).IssueUnanimous().PublicKey
	for number := range count {
		indices = append(indices, f.CommitBody(&record.SpendingRequest{Tenant: "alice",
			Authorization: ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, protocol.Authorization{
				Purpose: protocol.PurposeSign, PublicKey: publicKey, RequestID: protocol.RequestID{byte(number), byte(number >> 8)},
				Expiry: uint64(ledgertest.Now.UnixMilli())})}).Index)
	}
	return indices
}

// Each endpoint gets a fifth of 0.5 Mbit/s, from the start or once the pages have grown.
func TestAuditListingEndsOnASlowLink(t *testing.T) {
	for name, fastCount := range map[string]int{"slow": 0, "slowing": 100} {
		t.Run(name, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				expected := s.commitAuthorizations(520)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				var actual []uint64
				limitBandwidth := func() {
					if len(actual) == fastCount {
						s.setConditions(nettest.Conditions{BytesPerSecond: 12_500})
					}
				}
				limitBandwidth()
				for event, err := range s.connectClient(t, "alice", s.endpoints...).ListAuditEvents(ctx, client.AuditOptions{}) {
					if err != nil {
						t.Fatalf("event %d: %v", len(actual), err)
					}
					actual = append(actual, event.LedgerIndex)
					limitBandwidth()
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("the listing has %d events, expected the %d of the ledger", len(actual), len(expected))
				}
			})
		})
	}
}
