package telemetry

import (
	"os"
	"os/signal"
	"syscall"
)

// IgnoreBrokenPipes makes a write to a standard stream without a reader fail, instead of ending the process.
func IgnoreBrokenPipes() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit signal.Ignore.
}
