package signing

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// maxExchangePeerCount limits the peers with which a holder creates setups in advance. With others, the first
	// signature does that.
	maxExchangePeerCount = 512
	// firstOfferDelay lets the other members learn of their committee.
	firstOfferDelay = time.Second
	// offerInterval separates offers, so that the exchanges take a quarter of a core. busyInterval replaces it while the
	// machine is busy.
	offerInterval = 100 * time.Millisecond
	busyInterval  = time.Second
	// An offer without a reply is repeated through the next coordinator.
	offerRetryDelay = 5 * time.Second
	maxOfferCount   = 3
)

// The limits on the answers to offers. Each peer and each relaying coordinator has its own share, so that neither can
// use up another's.
var (
	offeringPeerLimits        = fairshare.Limits{TotalRate: 0.5, PeerRate: 0.01, Burst: 2 * receiverSetupCost}
	relayingCoordinatorLimits = fairshare.Limits{TotalRate: 0.5, PeerRate: 0.4, Burst: time.Second}
)

// setupExchanger creates setups with the members of the holder's ECDSA committees before a signature needs them. It
// has no timer and sends nothing while it has a setup with each of them, or knows of none.
type setupExchanger struct {
	*Signer
	// peers is in the order of offers.
	peers      []*exchangePeer
	peersByKey map[signature.PublicKey]*exchangePeer
	// timer is not nil while an offer is scheduled or being computed.
	timer                       eventloop.Timer
	peerMeter, coordinatorMeter *fairshare.Meter
}

type exchangePeer struct {
	key                 signature.PublicKey
	nextOfferTime       time.Duration
	remainingOfferCount int
	// hasLostSetup is set if the peer has asked for an offer although the holder may have a setup for it.
	hasLostSetup bool
}

func newSetupExchanger(s *Signer) *setupExchanger {
	return &setupExchanger{Signer: s, peersByKey: make(map[signature.PublicKey]*exchangePeer),
		peerMeter: fairshare.NewMeter(offeringPeerLimits), coordinatorMeter: fairshare.NewMeter(relayingCoordinatorLimits)}
}

// AddECDSACommittee starts to create setups with the members of a certified committee that includes the holder.
func (s *Signer) AddECDSACommittee(committee []signature.PublicKey) {
	x, ownOffset := s.exchanger, slices.Index(committee, s.config.SigningKey.GetPublicKey())
	if ownOffset < 0 {
		return
	}
	// Each member starts with its successor, so that no member receives all first offers.
	for _, key := range slices.Concat(committee[ownOffset+1:], committee[:ownOffset]) {
		if x.peersByKey[key] == nil && len(x.peers) < maxExchangePeerCount {
			peer := &exchangePeer{key: key}
			x.peers, x.peersByKey[key] = append(x.peers, peer), peer
			x.requireSetup(peer)
		}
	}
}

// EraseECDSASetups erases the cached setups, and starts to replace them. Call it whenever an epoch begins or is erased.
func (s *Signer) EraseECDSASetups() {
	s.setups.EraseSetups()
	for _, peer := range s.exchanger.peers {
		s.exchanger.requireSetup(peer)
	}
}

func (x *setupExchanger) requireSetup(peer *exchangePeer) {
	peer.remainingOfferCount = maxOfferCount
	peer.nextOfferTime = max(peer.nextOfferTime, x.config.Loop.Now()+firstOfferDelay)
	if x.timer == nil {
		x.timer = x.config.Loop.Schedule(firstOfferDelay, x.sendNextOffer)
	}
}

// findDuePeer returns the first peer that needs an offer now, and whether any needs one now or later.
func (x *setupExchanger) findDuePeer() (due *exchangePeer, hasWork bool) {
	for _, peer := range x.peers {
		if peer.remainingOfferCount == 0 {
			continue
		}
		if x.config.Loop.Now() < peer.nextOfferTime {
			hasWork = true
			continue
		}
		status := x.setups.GetPeerStatus(peer.key)
		if (!status.CanSend || peer.hasLostSetup) && !status.HasFailedCheck && !x.config.IsEjected(peer.key) {
			return peer, true
		}
		peer.remainingOfferCount = 0
	}
	return nil, hasWork
}

func (x *setupExchanger) sendNextOffer() {
	peer, hasWork := x.findDuePeer()
	switch {
	case !hasWork:
		x.timer = nil
		return
	case peer == nil || x.config.IsBusy != nil && x.config.IsBusy():
		x.timer = x.config.Loop.Schedule(busyInterval, x.sendNextOffer)
		return
	}
	peer.remainingOfferCount--
	peer.nextOfferTime, peer.hasLostSetup = x.config.Loop.Now()+offerRetryDelay, false
	coordinators := x.config.Authority.GetAuthority().Genesis.Coordinators
	coordinator := coordinators[(int(peer.key[0])+peer.remainingOfferCount)%len(coordinators)].Key
	exchange, seed := &message.SetupExchange{Peer: peer.key}, x.drawSeed()
	x.config.Loop.Offload(func() {
		exchange.Offer = x.setups.StartExchange(peer.key, seed)
		clear(seed[:])
	}, func() {
		x.config.Sender.Send(coordinator, exchange)
		x.timer = x.config.Loop.Schedule(offerInterval, x.sendNextOffer)
	})
}

func (x *setupExchanger) handleExchange(coordinator signature.PublicKey, received *message.SetupExchange) {
	peer, now := x.peersByKey[received.Peer], x.config.Loop.Now()
	if peer == nil || x.config.IsEjected(peer.key) {
		return
	}
	var err error
	switch {
	case received.Offer != nil && x.peerMeter.AdmitWork(peer.key, receiverSetupCost, now) &&
		x.coordinatorMeter.AdmitWork(coordinator, receiverSetupCost, now):
		var reply *dkls.SetupReply
		seed := x.drawSeed()
		x.config.Loop.Offload(func() {
			reply, err = x.setups.AnswerOffer(peer.key, received.Offer, seed)
			clear(seed[:])
		}, func() {
			if err != nil {
				x.logIgnoredMessage(coordinator, err)
				return
			}
			x.config.Sender.Send(coordinator, &message.SetupExchange{Peer: peer.key, Reply: reply})
			if received.Offer.RequestsOffer && peer.remainingOfferCount == 0 {
				peer.hasLostSetup = true
				x.requireSetup(peer)
			}
		})
	case received.Reply != nil && x.coordinatorMeter.AdmitWork(coordinator, joinCost, now):
		x.config.Loop.Offload(func() { err = x.setups.FinishExchange(peer.key, received.Reply) }, func() {
			if err != nil {
				x.logIgnoredMessage(coordinator, err)
			}
		})
	}
}
