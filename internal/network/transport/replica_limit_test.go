package transport

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestOperatorLimitsTheRateOfAReplica(t *testing.T) {
	operator := startNode(t, 1, func(options *Options) {
		options.IsOperator = true
		options.Authorize = func(signature.PublicKey) (Role, error) { return RoleReferee, nil }
	})
	conn, _ := dialRaw(t, operator, 3)
	start := time.Now()
	writeBytes(t, conn, append(bytes.Repeat(encodeFrame([]byte{0}), replicaMessagesPerSecond),
		encodeFrame(message.Append(nil, newTestMessage(1, 0)))...))
	operator.expectMessage(t, 1)
	if elapsed, minimum := time.Since(start), time.Second-time.Second/burstsPerSecond; elapsed < minimum {
		t.Fatalf("%d frames took %s, expected at least %s", replicaMessagesPerSecond, elapsed, minimum)
	}
}

func TestOnlyACoordinatorRaisesTheByteRateOfOperators(t *testing.T) {
	for isCoordinator, expected := range map[bool]rate.Limit{false: RoleOperator.GetLimits().BytesPerSecond,
		true: signerBytesPerSecond} {
		endpoint := startNode(t, 1, func(options *Options) { options.IsCoordinator = isCoordinator }).Endpoint
		endpoint.mutex.Lock()
		limit := endpoint.getOrCreatePeer(signature.PublicKey{1}, RoleOperator).byteLimiter.Limit()
		endpoint.mutex.Unlock()
		if limit != expected {
			t.Errorf("with IsCoordinator %v the limit is %v, expected %v", isCoordinator, limit, expected)
		}
	}
}
