package transport

import (
	"bytes"
	"testing"
	"time"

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
