package dealingaudit

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// The dealings for a member that is disconnected, or has not responded for copyDelay, go to copyCount other replicas,
	// which audit them too.
	copyDelay = 2 * time.Second
	copyCount = 2
	// Each member can cause copies of maxQueueLength dealings, and then of one per copyInterval. So members that delay
	// their responses cannot triple the audits.
	copyInterval = 10 * time.Second
)

// originalDealing is a stored dealing that no other replica is known to hold.
type originalDealing struct {
	dealing *protocol.Dealing
	id      auditID
	// uncopied lists the members that may still need a copy.
	uncopied protocol.IndexSet
}

// sendCopies takes dealings of one session with members. isNew is set if those have had no time to respond.
func (s *sender) sendCopies(members []protocol.Member, originals []originalDealing, isNew bool) {
	if len(originals) == 0 {
		return
	}
	all, replicas := protocol.NewIndexRange(len(members)), s.selectCopyHolders()
	copies := &message.UnusedDealings{SessionID: originals[0].id.sessionID}
	for position := range originals {
		original := &originals[position]
		stored, err := readAudit(s.Store, original.id)
		if err != nil {
			s.ReportFailure(err)
			return
		}
		unchecked := message.UncheckedDealing{Dealing: original.dealing, CheckedBy: all}
		for index := range original.uncopied.All() {
			switch operator := members[index-1].Operator; {
			case !slices.Contains(stored.members, operator):
			case len(replicas) == 0 ||
				s.IsConnected(members[index-1].SigningKey) && (isNew || s.Now()-s.queues[operator].responseTime < copyDelay):
				continue
			case s.admitCopy(operator):
				unchecked.CheckedBy.Remove(index)
			}
			original.uncopied.Remove(index)
		}
		if unchecked.CheckedBy != all {
			copies.Dealings = append(copies.Dealings, unchecked)
		}
	}
	if len(copies.Dealings) > 0 {
		for _, replica := range replicas {
			s.Send(replica, copies)
		}
	}
	originals = slices.DeleteFunc(originals, func(o originalDealing) bool { return o.uncopied == 0 })
	s.Schedule(copyDelay, func() { s.sendCopies(members, originals, false) })
}

// selectCopyHolders returns the first copyCount connected replicas after this one.
func (s *sender) selectCopyHolders() (replicas []signature.PublicKey) {
	for offset := 1; offset < protocol.RefereeCount && len(replicas) < copyCount; offset++ {
		if key := s.Genesis.Referees[(s.ReplicaIndex+offset)%protocol.RefereeCount].Key; s.IsConnected(key) {
			replicas = append(replicas, key)
		}
	}
	return replicas
}

func (s *sender) admitCopy(member protocol.OperatorID) bool {
	if s.copyLimiters[member] == nil {
		s.copyLimiters[member] = rate.NewLimiter(rate.Every(copyInterval), maxQueueLength)
	}
	return s.copyLimiters[member].AllowN(eventloop.ConvertLoopTime(s.Now()), 1)
}
