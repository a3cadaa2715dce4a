package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestLongRoundTripSustainsTheSignatureRate(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) { m.Delay = 100 * time.Millisecond }
	var calls []*refereetest.Call
	for range 400 {
		f.Loop.Advance(time.Second / 100)
		calls = append(calls, f.startSignature(f.newRequest(protocol.PurposeSign)))
	}
	lastRequestTime := f.Loop.Now()
	for _, call := range calls {
		f.RequireSuccess(f.WaitForCall(call, time.Minute))
	}
	latency := f.Loop.Now() - lastRequestTime
	t.Log("latency of the last request:", latency)
	if latency > 1500*time.Millisecond {
		t.Fatalf("the last request took %v, expected at most 1.5s", latency)
	}
}
