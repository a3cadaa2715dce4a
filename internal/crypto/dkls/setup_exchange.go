package dkls

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// An exchange creates the cached setups of both directions outside of any attempt. Its signatures have domains that no
// evidence accepts, it finishes once, and its seeds are never opened.
//
// The offer and the reply are the Setup and Extend parts of the forward pair, in which the offer's author sends. The
// first 128 OTs of that extension are the base OTs of the reverse pair, which so needs no group operation.

// maxOfferNonceCount limits the offers of one peer whose replay is recognized.
const maxOfferNonceCount = 32

// These errors mean that a message had no effect. Anybody can cause them, with a forged or a replayed one.
var (
	ErrOfferRefused   = errors.New("refused the setup offer")
	ErrNoPendingOffer = errors.New("the setup reply answers no pending offer")
)

// SetupOffer starts an exchange. The forward pair's sender signs it.
type SetupOffer struct {
	Nonce     Digest
	Setup     []byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (o *SetupOffer) Transcode(c *wire.Codec) {
	c.Fixed(o.Nonce[:])
	c.Bytes(&o.Setup, setupSize)
	c.Fixed(o.Signature[:])
}

// SetupReply finishes an exchange. The forward pair's receiver signs it.
type SetupReply struct {
	Extend    []byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (r *SetupReply) Transcode(c *wire.Codec) {
	c.Bytes(&r.Extend, extendSize)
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

func computeOfferDigest(pairID Digest, offer *SetupOffer) Digest {
	return computeDigest("exchange-offer", pairID[:], offer.Setup)
}

// computeReplyDigest covers the whole exchange. It is also the ID of the reverse setup.
func computeReplyDigest(offerDigest Digest, reply *SetupReply) Digest {
	return computeDigest("exchange-reply", offerDigest[:], reply.Extend)
}

// deriveReverseKeys stores the key of each of the first rows, after adding offset.
func deriveReverseKeys(keys *[columnCount]block, setupID Digest, rows *rowMatrix, offset block) {
	hasher := newBlockHasher(computeDigest("reverse-keys", setupID[:]))
	defer hasher.eraseSecrets()
	for firstIndex := 0; firstIndex < columnCount; firstIndex += laneCount {
		state := hasher.hashBlocks(rows[:], firstIndex, offset)
		for lane := range laneCount {
			keys[firstIndex+lane] = block{state[lane], state[laneCount+lane]}
		}
	}
}

// deriveReverseSetup returns the setup whose Δ is the start of β. The extension must serve nothing else.
func (e *receiverExtension) deriveReverseSetup(id Digest) *senderSetup {
	setup := &senderSetup{id: id, choices: block{e.choices[0], e.choices[1]}}
	deriveReverseKeys(&setup.keys, id, &e.rows, block{})
	return setup
}

// deriveReverseSetup returns the other end of that setup.
func (e *senderExtension) deriveReverseSetup(id Digest) *receiverSetup {
	setup := &receiverSetup{id: id}
	deriveReverseKeys(&setup.keys[0], id, &e.rows, block{})
	deriveReverseKeys(&setup.keys[1], id, &e.rows, e.delta)
	return setup
}

// StartExchange returns an offer for peer, which replaces an unanswered one.
func (c *SetupCache) StartExchange(peer signature.PublicKey, random Seed) *SetupOffer {
	defer clear(random[:])
	offer := &SetupOffer{Nonce: computeDigest("exchange-nonce", peer[:], random[:])}
	exchange := &pendingExchange{pairID: computeExchangeID(c.signingKey.GetPublicKey(), peer, offer.Nonce),
		seed: computeDigest("exchange-seed", peer[:], random[:])}
	offer.Setup = buildSetup(exchange.pairID, &exchange.seed)
	exchange.setup, exchange.offerDigest = offer.Setup, computeOfferDigest(exchange.pairID, offer)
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

// AnswerOffer caches both setups with peer, and returns the reply.
func (c *SetupCache) AnswerOffer(peer signature.PublicKey, offer *SetupOffer, random Seed) (*SetupReply, error) {
	defer clear(random[:])
	pairID, erasureCount := computeExchangeID(peer, c.signingKey.GetPublicKey(), offer.Nonce), c.getErasureCount()
	offerDigest := computeOfferDigest(pairID, offer)
	if !signature.Verify(peer, offerDigest, offer.Signature) {
		return nil, fmt.Errorf("%w: signing key %s did not sign it", ErrOfferRefused, peer)
	}
	if !c.admitOffer(peer, offer.Nonce) {
		return nil, fmt.Errorf("%w: it has been answered, or signing key %s has failed a check", ErrOfferRefused, peer)
	}
	setup, point, err := answerSetup(pairID, &random, offer.Setup)
	if err != nil {
		return nil, err
	}
	defer eraseValue(setup)
	extension, extend := setup.buildExtension(pairID, point, deriveFirstSalt(pairID, &random))
	defer eraseValue(extension)
	reply := &SetupReply{Extend: extend}
	replyDigest := computeReplyDigest(offerDigest, reply)
	reverse := extension.deriveReverseSetup(replyDigest)
	defer eraseValue(reverse)
	c.addSetups(peer, erasureCount, reverse, setup)
	reply.Signature = c.signingKey.Sign(replyDigest)
	return reply, nil
}

// FinishExchange caches both setups of the pending offer to peer. Only the first authentic reply has an effect. Its
// extension is checked like one of the cached pass, so a failure ends all caching with peer.
func (c *SetupCache) FinishExchange(peer signature.PublicKey, reply *SetupReply) error {
	var exchange *pendingExchange
	var erasureCount uint64
	c.accessPeer(peer, func(p *peerSetups) {
		if p.exchange != nil && signature.Verify(peer, computeReplyDigest(p.exchange.offerDigest, reply), reply.Signature) {
			exchange, erasureCount, p.exchange = p.exchange, c.erasureCount, nil
		}
	})
	if exchange == nil {
		return ErrNoPendingOffer
	}
	defer eraseValue(exchange)
	if len(reply.Extend) != extendSize {
		return fmt.Errorf("the setup reply has %d bytes, expected %d", len(reply.Extend), extendSize)
	}
	setup, err := finishSetup(exchange.pairID, &exchange.seed, exchange.setup, reply.Extend[:saltOffset])
	if err != nil {
		return err
	}
	defer eraseValue(setup)
	var extension *senderExtension
	check := &peerCheck{peer: peer, run: func() bool {
		extension = setup.checkExtension(exchange.pairID, reply.Extend)
		return extension != nil
	}}
	if c.runChecks(PassCached, []*peerCheck{check}, nil); !check.hasPassed {
		return fmt.Errorf("signing key %s has failed a check", peer)
	}
	defer eraseValue(extension)
	reverse := extension.deriveReverseSetup(computeReplyDigest(exchange.offerDigest, reply))
	defer eraseValue(reverse)
	c.addSetups(peer, erasureCount, setup, reverse)
	return nil
}
