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
func runCommand(timeout time.Duration, script string, input []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var output limitedBuffer
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, os.Stderr
	command.WaitDelay = outputTimeout
	err := command.Run()
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("it did not exit within %v", timeout)
	case output.err == nil && command.ProcessState != nil && command.ProcessState.Success():
		return output.content, nil
	}
	return nil, cmp.Or(output.err, err)
}
