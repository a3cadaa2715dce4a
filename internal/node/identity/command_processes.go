package identity

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// killAllOnCancel makes the end of command's context kill the processes that it has started too. They get a process
// group of their own, unless they may prompt on a terminal, which only the foreground group can read.
// The caller calls release after the command's end.
func killAllOnCancel(command *exec.Cmd) (release func()) {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
		return func() {}
	}
	restoreTerminal := saveTerminal(int(terminal.Fd()))
	command.Cancel = func() error {
		defer restoreTerminal() // A killed prompt leaves the echo off.
		return killProcessTree(command.Process.Pid)
	}
	return func() {
		_ = terminal.Close()
		terminalUsers.Lock()
		defer terminalUsers.Unlock()
		terminalUsers.count--
	}
}

// terminalUsers counts the running commands that may prompt. They share the settings from before the first of them,
// because a later one would save those of a prompt.
var terminalUsers struct {
	sync.Mutex
	count    int
	settings *term.State
}

// saveTerminal adds one of terminalUsers. Its result restores their settings if this process is in the foreground. Any
// other would be stopped.
func saveTerminal(descriptor int) (restore func()) {
	terminalUsers.Lock()
	defer terminalUsers.Unlock()
	if terminalUsers.count++; terminalUsers.count == 1 {
		terminalUsers.settings, _ = term.GetState(descriptor) // nil after an error.
	}
	saved := terminalUsers.settings
	return func() {
		group, groupErr := unix.IoctlGetInt(descriptor, unix.TIOCGPGRP)
		if saved != nil && groupErr == nil && group == syscall.Getpgrp() {
			_ = term.Restore(descriptor, saved) // The terminal may be gone.
		}
	}
}

// killProcessTree kills a process and the descendants that /proc lists.
func killProcessTree(processID int) error {
	if err := syscall.Kill(processID, syscall.SIGSTOP); err != nil { // A stopped process starts no further child.
		return err
	}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The process may have exited.
		// The state and the parent's ID follow the name, which may contain any character.
		fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
		if len(fields) > 1 && string(fields[1]) == strconv.Itoa(processID) {
			if childID, err := strconv.Atoi(filepath.Base(filepath.Dir(path))); err == nil {
				_ = killProcessTree(childID) // The child may have exited.
			}
		}
	}
	return syscall.Kill(processID, syscall.SIGKILL)
}
