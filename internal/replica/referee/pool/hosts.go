package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const hostNoticeLifetime = 3 * message.HostNoticeInterval

var hostProblems = [message.HostResourceCount]struct{ format, remedy string }{
	message.HostDescriptors:  {"the limit on open files is too low on %s", "raise LimitNOFILE"},
	message.HostMemory:       {"the memory limit is too low on %s", "add memory, and restart each node"},
	message.HostDiskSpace:    {"free disk space is low on %s", "enlarge the volume"},
	message.HostInodes:       {"few inodes are free on %s", "enlarge the volume"},
	message.HostFileSize:     {"the limit on a file's size is too low on %s", "raise LimitFSIZE"},
	message.HostKeyDirectory: {"the key file's directory is not writable on %s", "make it writable"},
	message.HostKeyFile: {"the key file cannot be replaced on %s, which delays rotations",
		"put it in a writable directory, and mount that directory instead of the file"},
	message.HostKeyFileContent: {"the key file was damaged, deleted or overwritten on %s",
		"do not restart a node before you have followed the warning in its log"},
}

type hostReport struct {
	message.HostNotice
	isOperator bool
	expiry     time.Duration
}

// hostMonitor holds the latest report of each node, by name.
type hostMonitor struct {
	*Context
	reports map[string]hostReport
}

// StartHostMonitor starts the machine by which the status names the nodes whose hosts lack a resource, and their
// builds.
func StartHostMonitor(c *Context) {
	m := &hostMonitor{Context: c, reports: make(map[string]hostReport)}
	storeReport := func(name string, notice *message.HostNotice, isOperator bool) {
		m.reports[name] = hostReport{*notice, isOperator, c.Now() + hostNoticeLifetime}
	}
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, notice *message.HostNotice) {
		storeReport(c.Genesis.Referees[from.Index].Name, notice, false)
	})
	machine.HandleMessage(c, machine.RoleCoordinator, func(from machine.Peer, notice *message.HostNotice) {
		storeReport(c.Genesis.Coordinators[from.Index].Name, notice, false)
	})
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, notice *message.HostNotice) {
		if !from.Operator.IsRemoved() {
			storeReport(from.Operator.Name, notice, true)
		}
	})
	machine.HandleEvent(c, m.addProblems)
	trackBuilds(c)
}

// addProblems reports a resource that only up to f operators lack as a notice, because faulty ones can claim that.
func (m *hostMonitor) addProblems(replica *status.Replica) {
	maps.DeleteFunc(m.reports, func(_ string, report hostReport) bool { return m.Now() >= report.expiry })
	for resource, problem := range hostProblems {
		var names []string
		severity := status.Notice
		for name, report := range m.reports {
			if report.IsLacking[resource] {
				names = append(names, name)
				if !report.isOperator || len(names) > int(m.Genesis.CommitteeSize-m.Genesis.Threshold) {
					severity = status.Degraded
				}
			}
		}
		if len(names) > 0 {
			slices.Sort(names)
			replica.AddProblem(severity, problem.remedy+"; each node's log has the values", problem.format,
				protocol.FormatNames(names))
		}
	}
}
