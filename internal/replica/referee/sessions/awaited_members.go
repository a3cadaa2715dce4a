package sessions

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// lateSessionAge is the age from which a session may wait for a member that has failed.
const lateSessionAge = 700 * time.Millisecond

func (m *manager) publishAwaitedMembers(machine.Tick) {
	now, awaited := m.Now(), make(map[protocol.OperatorID]bool)
	for _, s := range m.sessions {
		if now-s.startTime >= lateSessionAge && !s.hasResult {
			for _, member := range s.opened.Members {
				awaited[member.Operator] = true
			}
		}
	}
	if len(awaited) > 0 {
		m.Publish(machine.MembersAwaited{Operators: slices.Sorted(maps.Keys(awaited))})
	}
}
