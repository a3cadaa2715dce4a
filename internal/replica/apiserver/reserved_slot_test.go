package apiserver_test

import (
	"context"
	"encoding/hex"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestExhaustedQuotasDoNotBlockTheReplacementOfASpendingKey(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("leaked"), nil))
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, release := s.exhaustQuotas(t)
		defer release()

		alice, next := s.connectClient(t, "alice", s.endpoints[0]), deriveSigner("next")
		calls.Go(func() { // The long poll shares the connection of the replacement.
			for _, err := range alice.WatchVerdictsAndOutages(ctx, 0, func(error) {}) {
				if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("the watch returned %v, expected it to retry until its context ends", err)
				}
			}
		})
		time.Sleep(time.Second)
		requireSuccess(t, selectError(alice.GetSpendingKey(ctx))) // As `spending-key enroll` does.
		status, err := alice.ReplaceSpendingKey(ctx, next.Public(), ledgertest.GetRecoveryKey("alice"))
		if err != nil || ctx.Err() != nil || status.GetActiveKey() != hex.EncodeToString(ledgertest.EncodeKey(next)) {
			t.Errorf("the result is %v and %v with context error %v, expected the next key", status, err, ctx.Err())
		}
	})
}
