package adversary

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// decoyInterval is the shortest at which an honest operator keeps answering one peer's offers.
const decoyInterval = 2 * time.Second

// unprovableECDSACheats are those of cheat.MalformedSigning. The run ID selects one, and the round if it has none.
var unprovableECDSACheats = []signingtest.Cheat{
	{Kind: signingtest.Malformed}, {Kind: signingtest.Undecodable}, {Kind: signingtest.FalseComplaint},
	{Kind: signingtest.FalseEvidence}, {Kind: signingtest.Invalid, Round: dkls.RoundAccept},
	{Kind: signingtest.Invalid, Round: dkls.RoundExtend, Pass: dkls.PassCached},
	{Kind: signingtest.Invalid, Round: dkls.RoundMultiply, Pass: dkls.PassCached},
}

// ecdsaSigner extends an operator's cheats to threshold ECDSA.
type ecdsaSigner struct {
	*signer
	// cheater is nil until the first cheat.
	cheater *signingtest.ECDSACheater
	// committees has the signing keys of the ECDSA sessions that the operator has seen.
	committees *simplelru.LRU[protocol.SessionID, []signature.PublicKey]
	// joins holds the runs in which the operator cheats, until its node has found their committee.
	joins *simplelru.LRU[message.RunID, plannedJoin]
	// behavior is that of the latest run with a cheat.
	behavior       cheat.Behavior
	nextDecoyTimes map[signature.PublicKey]time.Duration
}

type plannedJoin struct {
	request  *message.ECDSAJoinRequest
	behavior cheat.Behavior
}

func newECDSASigner(s *signer) Interceptor {
	// NewLRU fails only for a size below 1.
	committees, _ := simplelru.NewLRU[protocol.SessionID, []signature.PublicKey](maxTrackedSessions, nil)
	joins, _ := simplelru.NewLRU[message.RunID, plannedJoin](maxTrackedSessions, nil)
	return &ecdsaSigner{signer: s, committees: committees, joins: joins,
		nextDecoyTimes: make(map[signature.PublicKey]time.Duration)}
}

// WrapHandler implements Interceptor.
func (s *ecdsaSigner) WrapHandler(node message.Handler) message.Handler {
	s.signer.WrapHandler(node)
	return s
}

// planECDSACheat returns the zero cheat for a behavior that is honest in ECDSA.
func planECDSACheat(behavior cheat.Behavior, id message.RunID) signingtest.Cheat {
	round := dkls.RoundSetup + dkls.Round(id[4])%dkls.RoundSign
	switch behavior {
	case cheat.InvalidExtension:
		return signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundExtend, Pass: dkls.PassFresh}
	case cheat.InvalidProduct:
		return signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundMultiply, Pass: dkls.PassFresh}
	case cheat.InvalidPartial:
		return signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundSign}
	case cheat.DelaySigning:
		return signingtest.Cheat{Kind: signingtest.Silent, Round: round, IsSequential: true}
	case cheat.WorstDelay, cheat.ForceResets:
		return signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundSign, IsSequential: true}
	case cheat.MalformedSigning:
		planned := unprovableECDSACheats[int(id[5])%len(unprovableECDSACheats)]
		if planned.IsSequential = true; planned.Round == 0 {
			planned.Round = round
		}
		return planned
	}
	return signingtest.Cheat{}
}

// isDecoyPeer reports whether the operator forces a fresh pass with peer, by giving it setups that its node lacks.
// A coordinator replaces signers that reset many pairs, so a cheater that needs the fresh pass has few victims.
func (s *ecdsaSigner) isDecoyPeer(peer signature.PublicKey) bool {
	const maxSmallCommitteeSize, peersPerVictim = 8, 12
	isVictim := s.Genesis.CommitteeSize <= maxSmallCommitteeSize || (peer[0]^s.key[0])%peersPerVictim == 0
	return slices.ContainsFunc(s.Coalition.GetPlan().Groups, func(group cheat.Group) bool {
		return slices.Contains(group.Nodes, s.Name) && !slices.Contains(group.Nodes, s.names[peer]) &&
			(group.Behavior == cheat.ForceResets ||
				isVictim && (group.Behavior == cheat.InvalidExtension || group.Behavior == cheat.InvalidProduct))
	})
}

// isColluding reports whether the operator with key cheats in session, or is listed with the same behavior.
func (s *ecdsaSigner) isColluding(key signature.PublicKey, session *operatorSession) bool {
	return session != nil && session.groups[key] != nil ||
		slices.ContainsFunc(s.Coalition.GetPlan().Groups, func(group cheat.Group) bool {
			return group.Behavior == s.behavior && slices.Contains(group.Nodes, s.names[key])
		})
}

// prepareCheater reports whether the key file is readable.
func (s *ecdsaSigner) prepareCheater() bool {
	if s.cheater == nil {
		if key := s.loadSigningKey(s.Name); key != nil {
			s.cheater = &signingtest.ECDSACheater{SigningKey: key, Network: s.Network, ReportCheat: s.reportECDSACheat,
				IsDecoyPeer: s.isDecoyPeer}
		}
	}
	return s.cheater != nil
}

// reportECDSACheat never reports a part as delivered: the coordinator may end the attempt before it forwards that.
func (s *ecdsaSigner) reportECDSACheat(_ signingtest.Cheat, step dkls.Step, victim signature.PublicKey) {
	s.reportSigningCheat(s.behavior, cheat.StageInjected, s.names[victim])
	if s.behavior == cheat.InvalidPartial && step.Round == dkls.RoundSign {
		s.reportSigningCheat(s.behavior, cheat.StageDelivered, s.names[victim])
	}
}

func (s *ecdsaSigner) rememberCommittee(descriptor *protocol.Descriptor) {
	if descriptor != nil && descriptor.Scheme == protocol.SchemeECDSA {
		var committee []signature.PublicKey
		for _, member := range descriptor.Members {
			committee = append(committee, member.SigningKey)
		}
		s.committees.Add(descriptor.SessionID, committee)
	}
}

// HandleMessage implements message.Handler.
func (s *ecdsaSigner) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.DealRequest:
		s.rememberCommittee(&m.Signed.Descriptor)
	case *message.DisputeUpdate:
		if m.Signed != nil {
			s.rememberCommittee(&m.Signed.Descriptor)
		}
	case *message.CertifiedOutcomeResponse:
		claims, _ := m.DecodeClaims() // The node refuses the response.
		for _, claim := range claims {
			s.rememberCommittee(claim.Descriptor)
		}
	case *message.ECDSAJoinRequest:
		behavior := s.planRun(&m.NonceRequest).behavior
		if behavior.IsSilent() {
			s.reportSigningCheat(behavior, cheat.StageInjected)
			return
		}
		if planECDSACheat(behavior, m.RunID).Kind != "" {
			s.joins.Add(m.RunID, plannedJoin{m, behavior})
		}
	case *message.SetupExchange:
		if s.isDecoyPeer(m.Peer) && s.prepareCheater() {
			s.cheater.AnswerWithDecoySetup(from, m)
			return
		}
	case *message.ECDSARequest:
		if s.cheater != nil {
			s.cheater.ObserveMessage(m)
		}
	}
	s.signer.HandleMessage(from, received)
}

// Send implements message.Sender.
func (s *ecdsaSigner) Send(to signature.PublicKey, sent message.Message) {
	switch m := sent.(type) {
	case *message.ECDSAJoinResponse:
		if join, isPlanned := s.joins.Get(m.RunID); isPlanned && s.prepareCheater() {
			s.startCheat(to, join)
		}
	case *message.SetupExchange:
		if s.isDecoyPeer(m.Peer) && s.prepareCheater() {
			s.offerDecoy(to, m.Peer)
			return
		}
	}
	if s.cheater == nil || !s.cheater.InterceptMessage(to, sent) {
		s.signer.Send(to, sent)
	}
}

func (s *ecdsaSigner) startCheat(coordinator signature.PublicKey, join plannedJoin) {
	sessionID := join.request.Context.SessionID
	committee, _ := s.committees.Get(sessionID)
	session := s.findSession(sessionID)
	s.behavior = join.behavior
	s.cheater.StartRun(coordinator, join.request, committee, planECDSACheat(join.behavior, join.request.RunID),
		func(key signature.PublicKey) bool { return s.isColluding(key, session) })
	if join.behavior == cheat.ForceResets || join.behavior == cheat.InvalidProduct {
		for _, peer := range committee {
			if s.isDecoyPeer(peer) { // The join goes first.
				s.Loop.Schedule(0, func() { s.offerDecoy(coordinator, peer) })
			}
		}
	}
}

func (s *ecdsaSigner) offerDecoy(coordinator, peer signature.PublicKey) {
	if now := s.Loop.Now(); now >= s.nextDecoyTimes[peer] {
		s.nextDecoyTimes[peer] = now + decoyInterval
		s.cheater.OfferDecoySetup(coordinator, peer)
	}
}
