package daemon

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/host"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// openHostMonitor sets Host, and makes the garbage collector keep the process within the host's memory.
func (s *Process) openHostMonitor(options Options) (err error) {
	monitored := host.Options{Requirements: host.Operator, KeyFile: options.Node.KeyFile,
		Keys:          s.Keys,
		KeyWrapper:    options.Node.GetKeyWrapper(),
		DataDirectory: options.DataDirectory, PeerCount: len(s.Genesis.Referees) + len(s.Genesis.Coordinators)}
	if options.Listen != "" {
		monitored.Requirements = host.Coordinator
		monitored.PeerCount += len(s.Genesis.Operators)
	}
	if options.ConnectAPI != nil {
		monitored.Requirements, s.replicaName = host.Replica, options.Node.Name
	}
	if s.Host, err = host.NewMonitor(monitored); err != nil {
		return err
	}
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), s.Host.MemoryLimit/10*9))
	return nil
}

// SetOperatorCount tells a replica's or a coordinator's Host how many operators can connect.
func (s *Process) SetOperatorCount(count int) {
	s.Host.SetPeerCount(len(s.Genesis.Referees) + len(s.Genesis.Coordinators) + count)
}

// checkHost logs each shortage that previous lacks, and returns the notice of all.
func (s *Process) checkHost(previous *message.HostNotice) *message.HostNotice {
	notice := new(message.HostNotice)
	for _, shortage := range s.Host.CheckHost() {
		notice.IsLacking[shortage.Resource] = true
		if !previous.IsLacking[shortage.Resource] {
			s.Logger.Warn("the host lacks a resource", "reason", shortage.Description)
		}
	}
	return notice
}

// watchHost tells every replica of the host's shortages until ctx ends, starting with notice. A replica tells itself
// through node.
func (s *Process) watchHost(ctx context.Context, node message.Handler, notice *message.HostNotice) {
	for ticks := time.Tick(message.HostNoticeInterval); ; notice = s.checkHost(notice) {
		if *notice != (message.HostNotice{}) {
			s.Loop.Do(func() {
				for _, replica := range s.Genesis.Referees {
					if replica.Name == s.replicaName {
						node.HandleMessage(replica.Key, notice)
					} else {
						s.Sender.Send(replica.Key, notice)
					}
				}
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
