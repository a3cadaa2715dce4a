package dkls

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// peerSecrets holds a member's secrets of its two pairs with one peer.
type peerSecrets struct {
	// senderSeed and sentSetup last from RoundSetup until the extension is checked.
	senderSeed Seed
	sentSetup  []byte
	sentShares productShares

	// The next fields last from RoundExtend until the product is checked. Only the fresh pass sets the last three.
	extension     *receiverExtension
	setupID       Digest
	receiverSeed  Seed
	receivedSetup []byte
	freshSetup    *receiverSetup

	receivedShares productShares
}

func (s *peerSecrets) eraseReceiverSecrets() {
	eraseValue(s.extension)
	eraseValue(s.freshSetup)
	s.extension, s.freshSetup, s.receivedSetup, s.receiverSeed = nil, nil, nil, Seed{}
}

func (s *peerSecrets) eraseSecrets() {
	s.eraseReceiverSecrets()
	eraseValue(s)
}

// pairRound is a member's work for one pair in the current step.
type pairRound struct {
	member  *Member
	peer    int
	peerKey signature.PublicKey
	pair    *pairState
	secrets *peerSecrets
	seed    Seed
	// received is the pair's previous part in this pass, and envelope the peer's envelope that covers it.
	received []byte
	envelope *Envelope

	// check is that of the received part, or nil if there is none. It uses setup or product, and sets extension.
	check     *peerCheck
	setup     *senderSetup
	extension *senderExtension
	product   *receivedProduct
}

// prepareCheck does the work that precedes the check of the received part. It fails if that part does not decode.
func (r *pairRound) prepareCheck() (err error) {
	m, secrets := r.member, r.secrets
	switch {
	case r.pair.isReset:
	case m.step == Step{PassCached, RoundMultiply}:
		r.setup = m.cache.copySenderSetup(r.peerKey, Digest(r.received))
	case m.step.Round == RoundMultiply:
		r.setup, err = finishSetup(r.pair.id, &secrets.senderSeed, secrets.sentSetup, r.received[:saltOffset])
	case m.step.Round == RoundAccept:
		decoded, err := decodeProduct(r.received)
		if err != nil {
			return err
		}
		r.product = secrets.extension.receiveProduct(r.pair.previousDigest, r.pair.rowsDigest, decoded,
			[inputCount]group.Point{m.nonces[r.peer], m.attempt.getPublicShare(r.peer)})
		r.check = &peerCheck{peer: r.peerKey, run: r.product.isValid,
			buildEvidence: func() *Evidence { return r.buildEvidence(secrets.receiverSeed, secrets.receivedSetup) }}
	}
	if r.setup != nil {
		r.check = &peerCheck{peer: r.peerKey, run: func() bool {
			r.extension = r.setup.checkExtension(r.pair.id, r.received)
			return r.extension != nil
		}, buildEvidence: func() *Evidence { return r.buildEvidence(secrets.senderSeed, nil) }}
	}
	return err
}

func (r *pairRound) hasPassedCheck() bool { return r.check != nil && r.check.hasPassed }

func (r *pairRound) eraseSecrets() {
	eraseValue(r.setup)
	eraseValue(r.extension)
	eraseValue(r.product)
	clear(r.seed[:])
}

// buildPart returns the member's part and records it in the pair. It fails if the received part does not decode.
func (r *pairRound) buildPart() (part []byte, err error) {
	var rowsDigest Digest
	switch r.member.step.Round {
	case RoundSetup:
		r.secrets.senderSeed, r.secrets.sentSetup = r.seed, buildSetup(r.pair.id, &r.seed)
		part = r.secrets.sentSetup
	case RoundExtend:
		if part, err = r.buildExtendPart(); err != nil {
			return nil, err
		}
	case RoundMultiply:
		part, rowsDigest = r.buildMultiplyPart()
	default:
		part = r.buildAcceptPart()
	}
	if part == nil { // In the fresh pass, evidence then replaces the answer.
		part = []byte(resetPart)
	}
	r.pair.appendHashedPart(r.member.step.Round, part, rowsDigest)
	return part, nil
}

func (r *pairRound) buildExtendPart() (part []byte, err error) {
	secrets := r.secrets
	if r.member.step.Pass == PassCached {
		if setup := r.member.cache.copyReceiverSetup(r.peerKey); setup != nil {
			defer eraseValue(setup)
			secrets.setupID = setup.id
			secrets.extension, part = setup.buildExtension(r.pair.id, setup.id[:], computeDigest("salt", r.seed[:]))
		}
		return part, nil
	}
	setup, reply, err := answerSetup(r.pair.id, &r.seed, r.received)
	if err != nil {
		return nil, err
	}
	secrets.receiverSeed, secrets.receivedSetup, secrets.freshSetup = r.seed, r.received, setup
	secrets.extension, part = setup.buildExtension(r.pair.id, reply, deriveFirstSalt(r.pair.id, &r.seed))
	return part, nil
}

func (r *pairRound) buildMultiplyPart() (part []byte, rowsDigest Digest) {
	m, secrets := r.member, r.secrets
	secrets.senderSeed, secrets.sentSetup = Seed{}, nil
	if !r.hasPassedCheck() {
		return nil, rowsDigest
	}
	if m.step.Pass == PassFresh {
		m.cache.addSetups(r.peerKey, m.erasureCount, r.setup, nil)
	}
	part, rowsDigest, secrets.sentShares = r.extension.buildProduct(r.pair.digest, &r.seed, &m.secrets.inputs)
	return part, rowsDigest
}

func (r *pairRound) buildAcceptPart() (part []byte) {
	m, secrets := r.member, r.secrets
	defer secrets.eraseReceiverSecrets()
	if r.pair.isReset {
		m.cache.removeReceiverSetup(r.peerKey, secrets.setupID)
	}
	if !r.hasPassedCheck() {
		return nil
	}
	secrets.receiverSeed = Seed{}
	m.cache.addSetups(r.peerKey, m.erasureCount, nil, secrets.freshSetup)
	secrets.receivedShares, part = r.product.shares, make([]byte, scalarSize)
	m.secrets.mask.subtractElement(r.product.chi).storeBytes(part)
	return part
}

// buildEvidence copies the parts, whose buffers also hold those of other peers.
func (r *pairRound) buildEvidence(seed Seed, setup []byte) *Evidence {
	return &Evidence{Context: *r.member.session.Context, Attempt: *r.member.attempt.Attempt, Envelope: *r.envelope,
		Accuser: r.member.index, Seed: seed, Setup: bytes.Clone(setup), Part: bytes.Clone(r.received)}
}
