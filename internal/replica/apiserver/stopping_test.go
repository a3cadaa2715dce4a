package apiserver_test

import (
	"context"
	"testing"
)

func TestStoppingReplicaNamesItsReason(t *testing.T) {
	s := startService(t)
	s.onReadBarrier.Store(new(func(context.Context, int) error { return context.Canceled }))
	s.requireResponse(t, "GetSpendingKey", `{}`, "REASON_NO_QUORUM")
}
