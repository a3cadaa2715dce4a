package apiserver_test

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestExhaustedQuotasDoNotBlockTheReplacementOfASpendingKey(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("leaked"), nil))
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for procedure, count := range map[string]int{keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure: 600,
			keyforgev1.KeyforgeServiceListVerdictsProcedure: 1100} {
			thief := s.newHTTPClient("alice", true)
			s.postJSON(thief, procedure, "{}")
			for range count {
				body, writer := io.Pipe()
				context.AfterFunc(ctx, func() { _ = writer.Close() })
				request := protocoltest.Require(http.NewRequestWithContext(ctx, http.MethodPost,
					"https://"+s.endpoints[0]+procedure, body))
				request.Header.Set("Content-Type", "application/json")
				calls.Go(func() {
					if response, err := thief.Do(request); err == nil {
						_ = response.Body.Close()
					}
				})
			}
			time.Sleep(time.Second)
			if _, body := s.postJSON(thief, procedure, "{}"); !strings.Contains(body, "REASON_OVERLOADED") {
				t.Fatalf("a further call of %s returned %s, expected an exhausted quota", procedure, body)
			}
		}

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
