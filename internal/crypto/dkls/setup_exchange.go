package dkls

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// An exchange creates one cached setup outside of any attempt. Its signatures have domains that no evidence accepts, it
// finishes once, and its seeds are never opened.

// maxOfferNonceCount limits the offers of one peer whose replay is recognized.
const maxOfferNonceCount = 32

// SetupOffer starts an exchange. The pair's sender signs it.
type SetupOffer struct {
	Nonce Digest
	Setup []byte
	// RequestsOffer says that the sender has no setup for the other direction.
	RequestsOffer bool
	Signature     signature.Signature
}

// Transcode implements wire.Value.
func (o *SetupOffer) Transcode(c *wire.Codec) {
	c.Fixed(o.Nonce[:])
	c.Bytes(&o.Setup, setupSize)
	c.Bool(&o.RequestsOffer)
	c.Fixed(o.Signature[:])
}

// SetupReply finishes an exchange. The pair's receiver signs it.
type SetupReply struct {
	Point     [otPointSize]byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (r *SetupReply) Transcode(c *wire.Codec) {
	c.Fixed(r.Point[:])
	c.Fixed(r.Signature[:])
}

type pendingExchange struct {
	pairID, offerDigest Digest
	seed                Seed
	setup               []byte
}

func computeExchangeID(sender, receiver signature.PublicKey, nonce Digest) Digest {
	return computeDigest("exchange", sender[:], receiver[:], nonce[:])
}

func computeOfferDigest(pairID Digest, offer SetupOffer) Digest {
	offer.Signature = signature.Signature{}
	return computeDigest("exchange-offer", pairID[:], wire.Encode(&offer))
}

func computeReplyDigest(offerDigest Digest, reply *SetupReply) Digest {
	return computeDigest("exchange-reply", offerDigest[:], reply.Point[:])
}

// StartExchange returns an offer for peer, which replaces an unanswered one.
func (c *SetupCache) StartExchange(peer signature.PublicKey, random Seed) *SetupOffer {
	defer clear(random[:])
	offer := &SetupOffer{Nonce: computeDigest("exchange-nonce", peer[:], random[:]),
		RequestsOffer: !c.GetPeerStatus(peer).CanReceive}
	exchange := &pendingExchange{pairID: computeExchangeID(c.signingKey.GetPublicKey(), peer, offer.Nonce),
		seed: computeDigest("exchange-seed", peer[:], random[:])}
	offer.Setup = buildSetup(exchange.pairID, &exchange.seed)
	exchange.setup, exchange.offerDigest = offer.Setup, computeOfferDigest(exchange.pairID, *offer)
	offer.Signature = c.signingKey.Sign(exchange.offerDigest)
	c.accessPeer(peer, func(p *peerSetups) {
		eraseValue(p.exchange)
		p.exchange = exchange
	})
	return offer
}

// admitOffer refuses a replayed offer. Its sender has finished the exchange, so the setup would only cause a reset.
func (c *SetupCache) admitOffer(peer signature.PublicKey, nonce Digest) (isAdmitted bool) {
	c.accessPeer(peer, func(p *peerSetups) {
		if isAdmitted = !p.hasFailedCheck && !slices.Contains(p.offerNonces, nonce); isAdmitted {
			p.offerNonces = append(p.offerNonces[max(len(p.offerNonces)+1-maxOfferNonceCount, 0):], nonce)
		}
	})
	return isAdmitted
}

// AnswerOffer caches the setup in which peer sends, and returns the reply.
func (c *SetupCache) AnswerOffer(peer signature.PublicKey, offer *SetupOffer, random Seed) (*SetupReply, error) {
	defer clear(random[:])
	pairID, generation := computeExchangeID(peer, c.signingKey.GetPublicKey(), offer.Nonce), c.getGeneration()
	offerDigest := computeOfferDigest(pairID, *offer)
	if !signature.Verify(peer, offerDigest, offer.Signature) {
		return nil, fmt.Errorf("signing key %s did not sign the setup offer", peer)
	}
	if !c.admitOffer(peer, offer.Nonce) {
		return nil, fmt.Errorf("signing key %s has failed a check, or its offer has been answered", peer)
	}
	setup, point, err := answerSetup(pairID, &random, offer.Setup)
	if err != nil {
		return nil, err
	}
	defer eraseValue(setup)
	c.addSetups(peer, generation, nil, setup)
	reply := &SetupReply{Point: [otPointSize]byte(point)}
	reply.Signature = c.signingKey.Sign(computeReplyDigest(offerDigest, reply))
	return reply, nil
}

// FinishExchange caches the setup of the pending offer to peer. Only the first authentic reply has an effect.
func (c *SetupCache) FinishExchange(peer signature.PublicKey, reply *SetupReply) error {
	var exchange *pendingExchange
	var generation uint64
	c.accessPeer(peer, func(p *peerSetups) {
		if p.exchange != nil && signature.Verify(peer, computeReplyDigest(p.exchange.offerDigest, reply), reply.Signature) {
			exchange, generation, p.exchange = p.exchange, c.generation, nil
		}
	})
	if exchange == nil {
		return errors.New("the setup reply answers no pending offer")
	}
	defer eraseValue(exchange)
	setup, err := finishSetup(exchange.pairID, &exchange.seed, exchange.setup, reply.Point[:])
	if err == nil {
		c.addSetups(peer, generation, setup, nil)
		eraseValue(setup)
	}
	return err
}
