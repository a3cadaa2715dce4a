package cluster

import "syscall"

// newProcessAttributes gives a node its own process group, so that a terminal's SIGINT reaches only
// the supervisor, and keeps the node from outliving a supervisor that is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
