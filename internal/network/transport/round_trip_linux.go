package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// getMinRoundTrip returns the kernel's measurement, or 0 if the socket is closed.
func (s *socket) getMinRoundTrip() (roundTrip time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}
