package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestSignatureUsesTheNearestCoordinator(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	distant := f.Genesis.Coordinators[0].Key
	f.Intercept = func(m *refereetest.Message) {
		if m.From == distant || m.To == distant {
			m.Delay = 35 * time.Millisecond
		}
	}
	f.Loop.Advance(6 * time.Second)
	for range 4 {
		f.requireSignature(30 * time.Millisecond)
	}
}
