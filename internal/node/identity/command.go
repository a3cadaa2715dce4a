package identity

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// outputTimeout bounds the wait for the output of a command that has exited and left a background process.
const outputTimeout = time.Second

// limitedBuffer fails a write that exceeds maxPEMFileSize.
type limitedBuffer struct {
	content []byte
	err     error
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.content)+len(data) > maxPEMFileSize {
		b.err = fmt.Errorf("its output exceeds %d bytes", maxPEMFileSize)
		return 0, b.err
	}
	b.content = append(b.content, data...)
	return len(data), nil
}

// runCommand passes input to a shell command, and returns its standard output. Its standard error is this process's.
// No error quotes the command, which may hold a PIN, or its output.
func runCommand(ctx context.Context, timeout time.Duration, script string, input []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("its timeout is %v (%w)", timeout, context.DeadlineExceeded))
	defer cancel()
	if shutdown := activeShutdown.Load(); shutdown != nil {
		shutdown.running.RLock()
		defer shutdown.running.RUnlock()
		defer context.AfterFunc(shutdown.ctx, cancel)()
		script = "trap '' INT; " + script
	}
	var output limitedBuffer
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, os.Stderr
	command.WaitDelay = outputTimeout
	defer killAllOnCancel(command)()
	err := command.Run()
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("it did not exit in time: %w", context.Cause(ctx))
	case output.err == nil && command.ProcessState != nil && command.ProcessState.Success():
		return output.content, nil
	}
	return nil, cmp.Or(output.err, err)
}
