// Package signingtest makes an honest signer cheat in threshold ECDSA, by intercepting its messages.
package signingtest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Kind is what a cheater does with its answer.
type Kind string

// The kinds.
const (
	// Silent sends no answer.
	Silent Kind = "silent"
	// Invalid signs a value that fails its check. That is evidence in RoundSign, and in the fresh pass.
	Invalid Kind = "invalid"
	// Malformed signs a part or a partial signature of another length.
	Malformed Kind = "malformed"
	// Undecodable signs one whose points and scalars are out of range.
	Undecodable Kind = "undecodable"
	// FalseComplaint names a valid part as undecodable.
	FalseComplaint Kind = "false-complaint"
	// FalseEvidence submits a peer's valid message as evidence.
	FalseEvidence Kind = "false-evidence"
)

// Cheat is a cheater's plan for one run.
type Cheat struct {
	Kind  Kind
	Round dkls.Round
	// Pass restricts the cheat to one pass, unless it is zero.
	Pass dkls.Pass
	// IsSequential makes only the first cheater of an attempt cheat, so that each of them costs an attempt.
	IsSequential bool
}

// ECDSACheater intercepts the ECDSA messages of one signer. It must be used inside that signer's loop.
type ECDSACheater struct {
	SigningKey *signature.PrivateKey
	Network    message.Sender
	// ReportCheat is called when the cheater acts. victim is the peer or the coordinator that must detect it.
	ReportCheat func(cheat Cheat, step dkls.Step, victim signature.PublicKey)
	// IsDecoyPeer, if set, reports whether the cheater claims setups with a peer although its node lacks them.
	IsDecoyPeer func(signature.PublicKey) bool

	runs *simplelru.LRU[message.RunID, *cheaterRun]
	// decoy holds the setups that the peers share with the cheater, and that its node lacks.
	decoy     *dkls.SetupCache
	seedCount uint64
}

type cheaterRun struct {
	Cheat
	isColluding func(signature.PublicKey) bool
	session     *dkls.Session
	attempt     *dkls.BoundAttempt
	request     *message.ECDSARequest
	// parts holds those of the node's next answer, by offset.
	parts [dkls.MaxCommitteeSize][]byte
}

// StartRun makes the cheater follow cheat in a run, unless it already has a plan for that.
func (c *ECDSACheater) StartRun(
	coordinator signature.PublicKey, join *message.ECDSAJoinRequest, committee []signature.PublicKey, cheat Cheat,
	isColluding func(signature.PublicKey) bool,
) {
	if c.runs == nil {
		c.runs, _ = simplelru.NewLRU[message.RunID, *cheaterRun](64, nil) // NewLRU fails only for a size below 1.
	}
	if session, err := protocol.NewECDSASession(&join.Context, committee, coordinator, join.RunID); err == nil &&
		!c.runs.Contains(join.RunID) {
		c.runs.Add(join.RunID, &cheaterRun{Cheat: cheat, isColluding: isColluding, session: session})
	}
}

func (c *ECDSACheater) findRun(m message.Message) (run *cheaterRun) {
	if m, isInRun := m.(message.RunMessage); isInRun && c.runs != nil {
		run, _ = c.runs.Get(m.GetRunID())
	}
	return run
}

// ObserveMessage must see each message that the node receives.
func (c *ECDSACheater) ObserveMessage(received message.Message) {
	request, isRequest := received.(*message.ECDSARequest)
	if run := c.findRun(received); run != nil && isRequest {
		if run.request = request; request.Attempt != nil {
			run.attempt, _ = run.session.BindAttempt(request.Attempt) // The node does not answer an invalid one.
		}
	}
}

// InterceptMessage reports whether it has taken over a message that the node sends.
func (c *ECDSACheater) InterceptMessage(coordinator signature.PublicKey, sent message.Message) bool {
	run := c.findRun(sent)
	if run == nil {
		return false
	}
	switch sent := sent.(type) {
	case *message.ECDSAJoinResponse:
		response := *sent // The coordinator prefers members that have setups.
		response.RefusedPeers = 0
		for offset, peer := range run.session.Committee {
			if sent.RefusedPeers.Contains(protocol.Index(offset+1)) || c.IsDecoyPeer != nil && c.IsDecoyPeer(peer) {
				response.CachedPeers.Add(protocol.Index(offset + 1))
			}
		}
		c.Network.Send(coordinator, &response)
	case *message.ECDSAParts:
		for _, part := range sent.Parts {
			run.parts[part.Peer] = part.Content
		}
	case *message.ECDSAAnswer:
		if answer := c.alterAnswer(run, *sent); answer != nil {
			for peer, part := range run.parts {
				if part != nil {
					c.Network.Send(coordinator, &message.ECDSAParts{AttemptNumber: sent.AttemptNumber, Step: sent.Step,
						Parts: []message.ECDSAPart{{Peer: uint8(peer), Content: part}}})
				}
			}
			c.Network.Send(coordinator, answer)
		}
		clear(run.parts[:])
	default:
		return false
	}
	return true
}

// findVictim returns the offset of an honest signer that can detect the cheat in answer, or -1.
func (run *cheaterRun) findVictim(answer *message.ECDSAAnswer) int {
	if answer.Envelope == nil || run.attempt == nil || run.request.AttemptNumber != answer.AttemptNumber ||
		run.request.Step != answer.Step || answer.Step.Round != run.Round || run.Pass != 0 && answer.Step.Pass != run.Pass {
		return -1
	}
	victim, ownOffset := -1, run.attempt.FindOffset(answer.Envelope.Author)
	for offset := range run.attempt.Joins {
		switch isCheater := run.isColluding(run.attempt.GetSigningKey(offset)); {
		case isCheater && run.IsSequential && offset < ownOffset:
			return -1
		case !isCheater && (run.Round == dkls.RoundSign || run.parts[offset] != nil && !dkls.IsReset(run.parts[offset])):
			if victim < 0 || offset < ownOffset { // Cheaters choose different victims.
				victim = offset
			}
		}
	}
	return victim
}

// alterAnswer also changes run.parts. It returns nil for no answer.
func (c *ECDSACheater) alterAnswer(run *cheaterRun, answer message.ECDSAAnswer) *message.ECDSAAnswer {
	victim := run.findVictim(&answer)
	if victim < 0 {
		return &answer
	}
	detector := run.attempt.GetSigningKey(victim)
	if run.Round == dkls.RoundSign {
		detector = run.session.Coordinator
	}
	c.ReportCheat(run.Cheat, answer.Step, detector)
	cheater, previous := dklstest.Cheater{Attempt: run.attempt, SigningKey: c.SigningKey}, run.request.Envelopes
	switch {
	case run.Kind == Silent:
		return nil
	case run.Kind == FalseEvidence && len(previous) > 0:
		answer.Envelope, answer.Evidence = nil, &dkls.Evidence{Context: *run.session.Context, Attempt: *run.attempt.Attempt,
			Envelope: previous[victim], Accuser: answer.Envelope.Author}
	case run.Kind == FalseEvidence || run.Kind == FalseComplaint:
		answer.Envelope, answer.UndecodableAuthor = nil, run.attempt.Joins[victim].Index
	case run.Round == dkls.RoundSign:
		answer.Envelope = cheater.ReplaceBroadcast(answer.Envelope, alterValue(run.Kind, answer.Envelope.Broadcast))
	default:
		run.parts[victim] = alterValue(run.Kind, run.parts[victim])
		answer.Envelope = cheater.ReplacePart(answer.Envelope, previous, victim, run.parts[victim])
	}
	return &answer
}

func alterValue(kind Kind, value []byte) []byte {
	const scalarSize = 32
	switch {
	case kind == Malformed:
		return value[1:]
	case kind == Undecodable:
		return slices.Concat(bytes.Repeat([]byte{0xff}, scalarSize), value[scalarSize:])
	case len(value) == scalarSize:
		return make([]byte, scalarSize)
	}
	return dklstest.CorruptValue(value)
}

func (c *ECDSACheater) drawSeed() dkls.Seed {
	if c.decoy == nil {
		c.decoy = dkls.NewSetupCache(c.SigningKey)
	}
	c.seedCount++
	key := c.SigningKey.GetSeed()
	return protocol.ComputeDigest("decoy", key[:], binary.AppendUvarint(nil, c.seedCount))
}

// OfferDecoySetup gives peer a newest setup that the node lacks, which forces a fresh pass for their pair.
func (c *ECDSACheater) OfferDecoySetup(coordinator, peer signature.PublicKey) {
	seed := c.drawSeed()
	c.Network.Send(coordinator, &message.SetupExchange{Peer: peer, Offer: c.decoy.StartExchange(peer, seed)})
}

// AnswerWithDecoySetup does that in answer to the peer's offer. The node must not receive exchange.
func (c *ECDSACheater) AnswerWithDecoySetup(coordinator signature.PublicKey, exchange *message.SetupExchange) {
	if exchange.Offer == nil {
		return
	}
	seed := c.drawSeed()
	if reply, err := c.decoy.AnswerOffer(exchange.Peer, exchange.Offer, seed); err == nil {
		c.Network.Send(coordinator, &message.SetupExchange{Peer: exchange.Peer, Reply: reply})
	}
}
