package signing

import (
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// maxBackgroundPeerCount limits the peers with which a holder creates setups in advance. With others, it does that
	// when a coordinator asks for them.
	maxBackgroundPeerCount = 512
	// firstOfferDelay lets the other members learn of their committee.
	firstOfferDelay = time.Second
	// offerInterval separates the offers in advance, so that their exchanges take 0.3 cores. busyInterval
	// replaces it while the machine is busy.
	offerInterval = 100 * time.Millisecond
	busyInterval  = time.Second
	// An offer without a reply is repeated through the next coordinator.
	offerRetryDelay = 5 * time.Second
	maxOfferCount   = 3
	// Until exchangeTimeout, a repeated offer or reply is the stored one. Each coordinator gets it at most once per
	// minResendInterval, however many of its runs ask for it.
	exchangeTimeout   = 2 * offerRetryDelay
	minResendInterval = joinRepeatInterval / 2
)

// The limits on the answers to offers. Each peer and each relaying coordinator has its own share, so that neither can
// use up another's.
var (
	offeringPeerLimits        = fairshare.Limits{TotalRate: 0.5, PeerRate: 0.01, Burst: 2 * receiverSetupCost}
	relayingCoordinatorLimits = fairshare.Limits{TotalRate: 0.5, PeerRate: 0.4, Burst: time.Second}
)

// setupExchanger creates setups with the members of the holder's ECDSA committees: in advance while the machine is
// idle, and at once if a coordinator asks for them. A pair has one exchange, however many runs wait for it. The
// exchanger has no timer and sends nothing while it has setups with each peer, or knows of none.
type setupExchanger struct {
	*Signer
	// backgroundPeers is in the order of offers.
	backgroundPeers []*exchangePeer
	peersByKey      map[signature.PublicKey]*exchangePeer
	// subscribers has every signer whose join awaits setups, and some whose join no longer does.
	subscribers []*ecdsaSigner
	// timer is not nil while an offer in advance is scheduled.
	timer                       eventloop.Timer
	peerMeter, coordinatorMeter *fairshare.Meter
}

type exchangePeer struct {
	key                 signature.PublicKey
	nextOfferTime       time.Duration
	remainingOfferCount int
	// offer is the holder's unanswered one, and reply its answer to the peer's offer with answeredNonce. Both may be nil.
	offer, reply  *storedExchange
	answeredNonce dkls.Digest
	// isOffering and isAnswering are set while the holder computes those.
	isOffering, isAnswering bool
}

// storedExchange is a message that can be repeated through any coordinator.
type storedExchange struct {
	*message.SetupExchange
	sendTimes map[signature.PublicKey]time.Duration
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
		if x.peersByKey[key] != nil {
			continue
		}
		peer := &exchangePeer{key: key}
		if x.peersByKey[key] = peer; len(x.backgroundPeers) < maxBackgroundPeerCount {
			x.backgroundPeers = append(x.backgroundPeers, peer)
			x.requireSetup(peer)
		}
	}
}

// EraseECDSASetups erases the cached setups, and starts to replace them. Call it whenever an epoch begins or is erased.
func (s *Signer) EraseECDSASetups() {
	s.setups.EraseSetups()
	for _, peer := range s.exchanger.peersByKey {
		peer.offer, peer.reply = nil, nil
	}
	for _, peer := range s.exchanger.backgroundPeers {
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
	for _, peer := range x.backgroundPeers {
		if peer.remainingOfferCount == 0 {
			continue
		}
		if x.config.Loop.Now() < peer.nextOfferTime {
			hasWork = true
			continue
		}
		if x.needsExchange(peer) {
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
	peer.nextOfferTime = x.config.Loop.Now() + offerRetryDelay
	coordinators := x.config.Authority.GetAuthority().Genesis.Coordinators
	x.sendOffer(coordinators[(int(peer.key[0])+peer.remainingOfferCount)%len(coordinators)].Key, peer)
	x.timer = x.config.Loop.Schedule(offerInterval, x.sendNextOffer)
}

func (x *setupExchanger) needsExchange(peer *exchangePeer) bool {
	return x.setups.GetPeerStatus(peer.key).NeedsExchange() && !x.config.IsEjected(peer.key)
}

// handleOfferRequest never replaces a setup, and builds one offer per peer and exchangeTimeout. So the coordinator can
// cause little work that a signature would not need.
func (x *setupExchanger) handleOfferRequest(coordinator, key signature.PublicKey) {
	if peer := x.peersByKey[key]; peer != nil && x.needsExchange(peer) &&
		x.coordinatorMeter.HasCredit(coordinator, x.config.Loop.Now()) {
		x.sendOffer(coordinator, peer)
	}
}

// sendOffer repeats the unanswered offer, or builds one unless an exchange with peer is being computed.
func (x *setupExchanger) sendOffer(coordinator signature.PublicKey, peer *exchangePeer) {
	switch {
	case peer.isOffering || peer.isAnswering:
	case peer.offer != nil:
		x.sendStored(coordinator, peer.offer)
	default:
		x.coordinatorMeter.ChargeWork(coordinator, senderSetupCost, x.config.Loop.Now())
		exchange, seed := &message.SetupExchange{Peer: peer.key}, x.drawSeed()
		peer.isOffering = true
		x.config.Loop.Offload(func() {
			exchange.Offer = x.setups.StartExchange(peer.key, seed)
			clear(seed[:])
		}, func() {
			peer.isOffering = false
			x.sendStored(coordinator, x.storeExchange(&peer.offer, exchange))
		})
	}
}

// storeExchange keeps exchange in field for exchangeTimeout.
func (x *setupExchanger) storeExchange(field **storedExchange, exchange *message.SetupExchange) *storedExchange {
	stored := &storedExchange{exchange, make(map[signature.PublicKey]time.Duration)}
	*field = stored
	x.config.Loop.Schedule(exchangeTimeout, func() {
		if *field == stored {
			*field = nil
		}
	})
	return stored
}

func (x *setupExchanger) sendStored(coordinator signature.PublicKey, stored *storedExchange) {
	now := x.config.Loop.Now()
	if sendTime, wasSent := stored.sendTimes[coordinator]; !wasSent || now >= sendTime+minResendInterval {
		stored.sendTimes[coordinator] = now
		x.config.Sender.Send(coordinator, stored.SetupExchange)
	}
}

func (x *setupExchanger) handleExchange(coordinator signature.PublicKey, received *message.SetupExchange) {
	switch peer := x.peersByKey[received.Peer]; {
	case peer == nil || x.config.IsEjected(peer.key) ||
		!x.coordinatorMeter.AdmitWork(coordinator, joinCost, x.config.Loop.Now()):
	case received.Offer != nil:
		x.answerOffer(coordinator, peer, received.Offer)
	case received.Reply != nil:
		x.finishExchange(coordinator, peer, received.Reply)
	}
}

// answerOffer charges the peer only for an authentic and new offer, so that a coordinator cannot use up its share. It
// likewise charges the coordinator only its verification for any other, so that no peer can use up the coordinator's.
func (x *setupExchanger) answerOffer(coordinator signature.PublicKey, peer *exchangePeer, offer *dkls.SetupOffer) {
	if peer.reply != nil && offer.Nonce == peer.answeredNonce {
		x.sendStored(coordinator, peer.reply)
		return
	}
	if peer.isAnswering || !x.peerMeter.HasCredit(peer.key, x.config.Loop.Now()) {
		return
	}
	exchange, seed := &message.SetupExchange{Peer: peer.key}, x.drawSeed()
	var err error
	peer.isAnswering = true
	x.config.Loop.Offload(func() {
		exchange.Reply, err = x.setups.AnswerOffer(peer.key, offer, seed)
		clear(seed[:])
	}, func() {
		if peer.isAnswering = false; !errors.Is(err, dkls.ErrOfferRefused) {
			x.peerMeter.ChargeWork(peer.key, receiverSetupCost, x.config.Loop.Now())
			x.coordinatorMeter.ChargeWork(coordinator, receiverSetupCost, x.config.Loop.Now())
		}
		if err != nil {
			x.logIgnoredMessage(coordinator, err)
			return
		}
		peer.answeredNonce = offer.Nonce
		x.sendStored(coordinator, x.storeExchange(&peer.reply, exchange))
		x.notifySubscribers(peer.key)
	})
}

func (x *setupExchanger) finishExchange(coordinator signature.PublicKey, peer *exchangePeer, reply *dkls.SetupReply) {
	var err error
	offer := peer.offer
	x.config.Loop.Offload(func() { err = x.setups.FinishExchange(peer.key, reply) }, func() {
		if err != nil {
			x.logIgnoredMessage(coordinator, err)
		} else if peer.offer == offer {
			peer.offer = nil
		}
		if !errors.Is(err, dkls.ErrNoPendingOffer) {
			x.notifySubscribers(peer.key)
		}
	})
}

func (x *setupExchanger) addSubscriber(added *ecdsaSigner) {
	x.subscribers = append(slices.DeleteFunc(x.subscribers, func(s *ecdsaSigner) bool {
		return s == added || !s.join.isAwaitingSetups
	}), added)
}

// notifySubscribers tells the waiting coordinators of the new status of peer.
func (x *setupExchanger) notifySubscribers(peer signature.PublicKey) {
	for _, s := range x.subscribers {
		if s.join.isAwaitingSetups && slices.Contains(s.session.Committee, peer) {
			s.sendJoinResponse()
		}
	}
}
