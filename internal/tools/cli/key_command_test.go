package cli

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"
)

func TestKeyCommandEndsAtTheTimeoutAndAtASignal(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if _, err := os.Stat("started"); err == nil {
				cancel()
			}
		}
	}()
	for _, c := range []struct{ command, timeout, expected string }{
		{"sleep 20; true", "10ms", "its timeout is 10ms"},
		{"touch started; sleep 20; true", "1m", "context canceled"},
	} {
		var stderr strings.Builder
		status := Run(ctx, []string{"signature", "approve", "request.json", "--approver-key", "exec:" + c.command,
			"--timeout", c.timeout}, io.Discard, &stderr)
		if status != 1 || !strings.Contains(stderr.String(), c.expected) {
			t.Errorf("%q yields status %d and %q, expected 1 and %q", c.command, status, stderr.String(), c.expected)
		}
	}
}
