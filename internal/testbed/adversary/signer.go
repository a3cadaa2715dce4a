package adversary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// signer extends an operator's cheats to signing.
type signer struct {
	*operator
	runs *simplelru.LRU[message.RunID, *signerRun]
}

// signerRun is the state of a run in which the operator cheats.
type signerRun struct {
	behavior cheat.Behavior
	// rank orders the cheaters of a committee, from 0.
	rank    int
	context *protocol.SigningContext
	attempt *protocol.SigningAttempt
}

func newSigner(o *operator) Interceptor {
	runs, _ := simplelru.NewLRU[message.RunID, *signerRun](maxTrackedSessions, nil) // Fails only for a size below 1.
	return newECDSASigner(&signer{o, runs})
}

// WrapHandler implements Interceptor.
func (s *signer) WrapHandler(node message.Handler) message.Handler {
	s.operator.WrapHandler(node)
	return s
}

// findListedGroup returns the group that names this node and cheats in a run, or nil.
func (c *cheater) findListedGroup(id message.RunID) *cheat.Group {
	plan := c.Coalition.GetPlan()
	for index := range plan.Groups {
		if group := &plan.Groups[index]; slices.Contains(group.Nodes, c.Name) && c.isGroupActive(plan, group) &&
			float64(binary.BigEndian.Uint16(id[2:]))/(1<<16) < group.Probability {
			return group
		}
	}
	return nil
}

func (c *cheater) reportSigningCheat(behavior cheat.Behavior, stage cheat.Stage, victims ...string) {
	c.Coalition.ReportEvent(cheat.Event{Time: c.Coalition.GetTime(), Stage: stage, Node: c.Name, Behavior: behavior,
		Victims: victims})
}

// planRun returns a run without a behavior if the operator is honest. The members that a PerCommittee group drew
// for a key's session cheat in all of its runs.
func (s *signer) planRun(request *message.NonceRequest) *signerRun {
	run := &signerRun{context: &request.Context}
	if group := s.findListedGroup(request.RunID); group != nil {
		faultLimit := max(int(s.Genesis.CommitteeSize-s.Genesis.Threshold), 1)
		run.behavior, run.rank = group.Behavior, slices.Index(group.Nodes, s.Name)%faultLimit
	} else if session := s.findSession(request.Context.SessionID); session != nil && session.group.PerCommittee > 0 {
		run.behavior = session.group.Behavior
		for _, member := range session.Members {
			if member.SigningKey == s.key {
				break
			}
			if session.groups[member.SigningKey] == session.group {
				run.rank++
			}
		}
	}
	return run
}

// HandleMessage implements message.Handler.
func (s *signer) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.NonceRequest:
		switch run := s.planRun(m); run.behavior {
		case cheat.Silent, cheat.SelectivelySilent:
			s.reportSigningCheat(run.behavior, cheat.StageInjected)
			return
		case cheat.WorstDelay, cheat.DelaySigning:
			s.reportSigningCheat(run.behavior, cheat.StageInjected)
			s.runs.Add(m.RunID, run)
		case cheat.InvalidPartial:
			s.runs.Add(m.RunID, run)
		}
	case *message.PartialRequest:
		if run, isCheating := s.runs.Get(m.RunID); isCheating {
			run.attempt = &m.Attempt
			if run.behavior != cheat.InvalidPartial {
				return
			}
		}
	}
	s.operator.HandleMessage(from, received)
}

// Send implements message.Sender.
func (s *signer) Send(to signature.PublicKey, sent message.Message) {
	switch m := sent.(type) {
	case *message.NonceResponse:
		if run, isCheating := s.runs.Get(m.RunID); isCheating && run.behavior != cheat.InvalidPartial && run.rank > 0 {
			// Each cheater blocks an attempt of its own if their nonces arrive one attempt apart. They cannot observe
			// the duration of an attempt, so each run guesses 2, 4, 8 or 16 ms.
			interval := 2 * time.Millisecond << (m.RunID[0] % 4)
			s.Loop.Schedule(signing.MinGracePeriod+time.Duration(run.rank-1)*interval, func() { s.Network.Send(to, sent) })
			return
		}
	case *message.PartialResponse:
		if run, isCheating := s.runs.Get(m.Next.RunID); isCheating && run.attempt != nil {
			sent = s.corruptPartial(run, *m, s.names[to])
		}
	}
	s.operator.Send(to, sent)
}

func (s *signer) corruptPartial(run *signerRun, response message.PartialResponse, coordinator string) message.Message {
	session, err := protocol.NewSigningSession(run.context)
	key, partial := s.loadSigningKey(s.Name), &response.Partial
	if s.logFailure(err) || key == nil {
		return &response
	}
	// The honest signature identifies the operator's index.
	for index := range run.attempt.Signers.All() {
		if key.Sign(session.ComputePartialDigest(run.attempt, index, partial.Value)) == partial.Signature {
			partial.Value[len(partial.Value)/2] ^= 1
			partial.Signature = key.Sign(session.ComputePartialDigest(run.attempt, index, partial.Value))
			s.reportSigningCheat(run.behavior, cheat.StageInjected, coordinator)
			s.reportSigningCheat(run.behavior, cheat.StageDelivered, coordinator)
			break
		}
	}
	return &response
}
