package identity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestCanceledCommandLeavesNoProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	protocoltest.Require(0, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := runCommand(ctx, time.Hour, fmt.Sprintf(`sh -c 'sleep 100 >%s; true'; true`, path), nil)
		result <- err
	}()
	pipe := protocoltest.Require(os.Open(path)) // Returns once the shell's grandchild has the other end.
	defer pipe.Close()
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected the cancellation", err)
	}
	protocoltest.Require(0, pipe.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.ReadAll(pipe); err != nil {
		t.Errorf("the grandchild still runs: %v", err)
	}
}

func TestCommandPromptsAndIsKilledOnATerminal(t *testing.T) {
	runOnTerminal(t, func() {
		if output, err := runCommand(t.Context(), 30*time.Second, "head -n 1 /dev/tty", nil); string(output) != "1234\n" {
			t.Errorf("the prompt returned %q and the error %v", output, err)
		}
		TestCanceledCommandLeavesNoProcess(t)
	})
}

// Ctrl-C sends SIGINT to the foreground group, whose leader is the test's process.
func TestCommandOutlastsADeferredInterrupt(t *testing.T) {
	runOnTerminal(t, func() {
		interrupted, stop := signal.NotifyContext(t.Context(), syscall.SIGINT)
		defer stop()
		defer DeferCommandInterrupts()()
		output, err := runCommand(t.Context(), time.Minute, `sh -c "kill -INT -$PPID; head -n 1 /dev/tty"`, nil)
		if <-interrupted.Done(); err != nil || string(output) != "1234\n" {
			t.Errorf("the prompt returned %q and the error %v", output, err)
		}
	})
}

func TestSecondSignalKillsTheCommandAndTheProcess(t *testing.T) {
	const variable = "TEST_RECEIVES_SIGNALS"
	if os.Getenv(variable) != "" {
		defer DeferCommandInterrupts()()
		go func() {
			_, _ = runCommand(t.Context(), time.Hour, "while kill -TERM $PPID; do sleep 0.1; done; sleep 100", nil)
		}()
		time.Sleep(time.Minute)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1")
	reader, writer, err := os.Pipe()
	protocoltest.Require(0, err)
	defer reader.Close()
	child.Stderr = writer // The command inherits it.
	if err := child.Run(); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("the process ended with %v, expected SIGTERM", err)
	}
	protocoltest.Require(0, errors.Join(writer.Close(), reader.SetReadDeadline(time.Now().Add(30*time.Second))))
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("the command still runs: %v", err)
	}
}

func TestKilledPromptLeavesTheEchoOn(t *testing.T) {
	runOnTerminal(t, func() {
		ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGUSR1)
		defer stop()
		_, err := runCommand(ctx, time.Minute, "stty -echo </dev/tty && kill -USR1 $PPID && sleep 100", nil)
		settings := protocoltest.Require(unix.IoctlGetTermios(int(os.Stdin.Fd()), unix.TCGETS))
		if err == nil || ctx.Err() == nil || settings.Lflag&unix.ECHO == 0 {
			t.Errorf("the error is %v and the flags are %#x, expected a cancellation and ECHO", err, settings.Lflag)
		}
	})
}

func TestKilledPromptThatOverlapsAnotherLeavesTheEchoOn(t *testing.T) {
	runOnTerminal(t, func() {
		releaseFirst := killAllOnCancel(exec.CommandContext(t.Context(), "true"))
		protocoltest.Require(runCommand(t.Context(), time.Minute, "stty -echo </dev/tty", nil))
		defer releaseFirst()
		TestKilledPromptLeavesTheEchoOn(t)
	})
}

// runOnTerminal runs the test again in a process with its own session and terminal, where it calls body.
func runOnTerminal(t *testing.T, body func()) {
	const variable = "TEST_HAS_TERMINAL"
	if os.Getenv(variable) != "" {
		body()
		return
	}
	primary := protocoltest.Require(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	defer primary.Close()
	protocoltest.Require(0, unix.IoctlSetPointerInt(int(primary.Fd()), unix.TIOCSPTLCK, 0))
	number := protocoltest.Require(unix.IoctlGetInt(int(primary.Fd()), unix.TIOCGPTN))
	terminal := protocoltest.Require(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0))
	defer terminal.Close()
	protocoltest.Require(primary.WriteString("1234\n"))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdin = append(os.Environ(), variable+"=1"), terminal
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "PASS") {
		t.Errorf("the test on a terminal failed with %v: %s", err, output)
	}
}

func TestWrapCommandsEndAtSIGTERM(t *testing.T) {
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM) // As command.RunMain does.
	defer stop()
	const script = "kill -TERM $PPID; sleep 10; exit 1"
	wrapper := KeyWrapper{WrapCommand: script, UnwrapCommand: script}
	_, wrapErr := wrapper.wrapContent(nil)
	_, unwrapErr := wrapper.unwrapDataKey(nil)
	for _, err := range []error{wrapErr, unwrapErr} {
		if !errors.Is(err, errWrapCommand) || !strings.Contains(err.Error(), "terminated signal received") {
			t.Errorf("the error is %v, expected the signal", err)
		}
	}
}
