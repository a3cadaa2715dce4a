package client

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// closingStub accepts a closing request, and decides it after a second, as the replicas' clocks do.
type closingStub struct {
	decided *VaultStatus
	// decisionTime is zero before the request.
	decisionTime time.Time
}

func (r *stubReplica) CloseKey(context.Context, *keyforgev1.CloseKeyRequest) (*keyforgev1.CloseKeyResponse, error) {
	r.closing.decisionTime = time.Now().Add(time.Second)
	return new(keyforgev1.CloseKeyResponse), nil
}

func (r *stubReplica) GetVault(context.Context, *keyforgev1.GetVaultRequest) (*VaultStatus, error) {
	switch {
	case r.closing.decisionTime.IsZero():
		return &VaultStatus{State: StateOpen}, nil
	case time.Now().Before(r.closing.decisionTime):
		return &VaultStatus{State: StateClosing, Sequence: 1}, nil
	}
	return r.closing.decided, nil
}

func TestClosingReportsTheDecisionOfTheReplicasClocks(t *testing.T) {
	for expectedError, decided := range map[string]*VaultStatus{
		"":      {State: StateClosing, Sequence: 1, CloseTime: "2030-01-01T00:00:00Z"},
		"clock": {State: StateOpen, Sequence: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, replicas := startStubReplicas(t, "")
			closing := &closingStub{decided: decided}
			for _, replica := range replicas {
				replica.closing = closing
			}
			status, err := client.requestClosing(t.Context(), &Key{VaultID: "vault"}, nil)
			if status.GetCloseTime() != decided.GetCloseTime() || (err == nil) != (expectedError == "") ||
				err != nil && !strings.Contains(err.Error(), expectedError) {
				t.Errorf("the result is %v, %v; expected %v, %q", status, err, decided, expectedError)
			}
		})
	}
}
