package cli

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestOnlyAnECDSAKeyExtendsTheDefaultTimeout(t *testing.T) {
	for _, c := range []struct {
		scheme         string
		hasTimeoutFlag bool
		expected       time.Duration
	}{
		{client.ECDSA, false, 4 * time.Minute}, {client.ECDSA, true, sessionTimeout}, {client.Schnorr, false, sessionTimeout},
	} {
		call := &clientInvocation{clientFlags: &clientFlags{timeout: sessionTimeout, hasTimeoutFlag: c.hasTimeoutFlag}}
		_, progress, cancel := withProgressTimeout(t.Context(), call.timeout)
		call.newTimeoutExtender(progress)(&client.Key{Scheme: c.scheme})
		if cancel(); progress.timeout != c.expected {
			t.Errorf("%+v: the timeout is %v", c, progress.timeout)
		}
	}
}
