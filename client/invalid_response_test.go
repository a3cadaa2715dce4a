package client

import (
	"context"
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestInvalidResponseMovesTheRequestToAnotherReplica(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		replicas[0].leader.Store(0)
		replicas[1].setRefusal(func() error { return newWireRefusal(keyforgev1.Reason_REASON_LEDGER_BEHIND, "false", 0) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requestFrom := func(validReplica string) (attemptCount int, err error) {
			_, err = invokeWithRetry(ctx, client.replicas, func(service serviceClient) (any, error) {
				attemptCount++
				status, err := service.GetStatus(ctx, new(keyforgev1.GetStatusRequest))
				if err == nil && status.GetReplica() != validReplica {
					err = newVerificationError("invalid signature")
				}
				return nil, err
			})
			return attemptCount, err
		}
		if _, err := requestFrom(replicas[2].name); err != nil {
			t.Fatal(err)
		}
		if attemptCount, err := requestFrom(replicas[2].name); attemptCount != 1 || err != nil {
			t.Errorf("the next request took %d attempts with error %v, expected 1", attemptCount, err)
		}
		if _, err := requestFrom("none"); !errors.Is(err, ErrVerification) || ctx.Err() != nil {
			t.Errorf("received %v, expected ErrVerification before the deadline", err)
		}
	})
}
