//go:build !linux

package transport

import "time"

// getMinRoundTrip returns 0, which disables loss probes.
func (*socket) getMinRoundTrip() time.Duration { return 0 }
