//go:build !linux

package cluster

import "syscall"

// newProcessAttributes gives a node its own process group, so that a terminal's SIGINT reaches only
// the supervisor.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
