package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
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

func TestPausedReplicasDelayNoRequestAfterTheOthersRefuseThePin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		for _, replica := range replicas[3:] {
			replica.host.SetConditions(nettest.Conditions{PauseEnd: time.Now().Add(time.Hour)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		refusal := connect.NewError(connect.CodeDataLoss, errors.New("the ledger lacks the pin"))
		refusal.AddDetail(protocoltest.Require(connect.NewErrorDetail(
			&keyforgev1.ErrorDetail{Reason: keyforgev1.Reason_REASON_LEDGER_BEHIND})))
		for index, response := range []error{refusal, nil, refusal, nil} {
			for _, replica := range replicas {
				replica.setRefusal(func() error { return response })
			}
			startTime := time.Now()
			_, err := invokeWithRetry(ctx, client.replicas, func(service serviceClient) (any, error) {
				return service.GetStatus(ctx, new(keyforgev1.GetStatusRequest))
			})
			if response == nil && err != nil || response != nil && !errors.Is(err, ErrLedgerDiverged) ||
				time.Since(startTime) > 2*time.Second {
				t.Errorf("request %d returned %v after %v of virtual time, expected %v within 2s", index, err,
					time.Since(startTime), response)
			}
		}
	})
}
