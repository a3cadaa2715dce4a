package apiserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestOmittedReopeningReachesEveryFollower(t *testing.T) {
	for name, omit := range map[string]func(context.Context) error{
		"confirms": func(context.Context) error { return nil },
		"refuses":  func(context.Context) error { return refusal.New(refusal.InvalidArgument, "omitted") },
		"blocks": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
			alice := s.connectClient(t, "alice", s.endpoints...)
			key := protocoltest.Require(alice.CreateKey(t.Context(), "vault", client.CreateOptions{}))
			s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", false,
				time.Now().Add(time.Minute)))
			s.omitReopening.Store(&omit)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if _, err := alice.ReopenKey(ctx, "vault"); err == nil {
				t.Errorf("ReopenKey succeeded with a leader that %s, expected an error", name)
			}
			for _, follower := range s.replicas[1:] {
				if follower.reopeningCount.Load() == 0 {
					t.Errorf("replica %d lacks the reopening that the leader %s", follower.index, name)
				}
			}
		})
	}
}
