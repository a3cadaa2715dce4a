package simulation

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// runningMachines is the state of a disaster that only disconnects the replicas' machines from the pool. They keep
// their quorum and their clients during the recovery, so only the read lease keeps them from answering after it.
type runningMachines struct {
	// keepsRunning is set if the next disaster is of that kind.
	keepsRunning bool
	// detached holds a second node for each of those machines.
	detached []*node
	// heldReports holds the deliveries of the head reports that witnesses have sent while holdsHeadReports was set.
	heldReports      []func()
	holdsHeadReports bool
}

// delayHeadReports holds all reports until after the disaster. It returns once each replica has asked for them.
func (s *simulation) delayHeadReports() {
	s.logger.Info("head reports are delayed")
	s.holdsHeadReports = true
	s.advanceBy(segment.LeaseDuration/2 + time.Second)
}

func (s *simulation) holdHeadReport(sender, receiver *process, report *message.HeadReport) {
	s.heldReports = append(s.heldReports, func() {
		receiver.Schedule(0, func() { receiver.receiveMessage(sender, report) })
	})
}

// detachLostMachines moves the honest replicas' processes to nodes with links only to each other, and reads from those.
// Machines that return later start from copies of their disks.
func (r *recoveryRun) detachLostMachines() {
	r.logger.Info("the lost machines keep running")
	r.result.Detachments++
	for index, n := range r.referees {
		machine := &r.machines[index]
		if n.isCheater || machine.process == nil {
			continue
		}
		detached := new(*n)
		detached.machineState, detached.links = *machine, make(map[signature.PublicKey]*link)
		detached.process.node = detached
		machine.process, machine.disk = nil, machine.disk.cloneStores()
		for _, peer := range r.detached {
			previous, l := n.links[peer.key], &link{ends: [2]*node{peer, detached}}
			l.connection, previous.connection = previous.connection, nil
			peer.links[n.key], detached.links[peer.key] = l, l
			r.network.links = append(r.network.links, l)
		}
		r.detached = append(r.detached, detached)
	}
	for _, deliverReport := range r.heldReports {
		r.clock.Schedule(segment.LeaseDuration/2+r.drawDuration(segment.LeaseDuration/2), deliverReport)
	}
	r.keepsRunning, r.holdsHeadReports, r.heldReports = false, false, nil
	r.probeDetachedMachines()
}

func (s *simulation) probeDetachedMachines() {
	if len(s.detached) > 0 {
		s.probeReplicas(s.detached, recordProcedure)
		s.clock.Schedule(s.drawDuration(2*pollInterval), s.probeDetachedMachines)
	}
}

func (s *simulation) stopDetachedMachines() {
	for _, n := range s.detached {
		n.process, n.isStopped = nil, true
	}
	s.network.links = slices.DeleteFunc(s.network.links, func(l *link) bool {
		return slices.Contains(s.detached, l.ends[0])
	})
	s.detached = nil
}
