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
}

// buildPart returns the member's part and records it in the pair. It returns evidence instead if a check of the fresh
// pass fails, and an error if the received part does not decode.
func (r *pairRound) buildPart() (part []byte, evidence *Evidence, err error) {
	var rowsDigest Digest
	switch r.member.step.Round {
	case RoundSetup:
		r.secrets.senderSeed, r.secrets.sentSetup = r.seed, buildSetup(r.pair.id, &r.seed)
		part = r.secrets.sentSetup
	case RoundExtend:
		part, err = r.buildExtendPart()
	case RoundMultiply:
		part, rowsDigest, evidence, err = r.buildMultiplyPart()
	default:
		part, evidence, err = r.buildAcceptPart()
	}
	if evidence != nil || err != nil {
		return nil, evidence, err
	}
	if part == nil { // Only in the cached pass.
		part = []byte(resetPart)
	}
	r.pair.appendHashedPart(r.member.step.Round, part, rowsDigest)
	return part, nil, nil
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

func (r *pairRound) buildMultiplyPart() (part []byte, rowsDigest Digest, evidence *Evidence, err error) {
	m, secrets := r.member, r.secrets
	var setup *senderSetup
	if m.step.Pass == PassFresh {
		setup, err = finishSetup(r.pair.id, &secrets.senderSeed, secrets.sentSetup, r.received[:saltOffset])
	} else if !r.pair.isReset {
		setup = m.cache.copySenderSetup(r.peerKey, Digest(r.received))
	}
	if setup == nil {
		return nil, rowsDigest, nil, err
	}
	defer eraseValue(setup)
	var extension *senderExtension
	hasPassed, evidence := m.cache.runCheck(r.peerKey, m.step.Pass, func() bool {
		extension = setup.checkExtension(r.pair.id, r.received)
		return extension != nil
	}, func() *Evidence { return r.buildEvidence(secrets.senderSeed, nil) })
	secrets.senderSeed, secrets.sentSetup = Seed{}, nil
	if !hasPassed {
		return nil, rowsDigest, evidence, nil
	}
	defer eraseValue(extension)
	if m.step.Pass == PassFresh {
		m.cache.addSetups(r.peerKey, m.cacheGeneration, setup, nil)
	}
	part, rowsDigest, secrets.sentShares = extension.buildProduct(r.pair.digest, &r.seed, &m.secrets.inputs)
	return part, rowsDigest, nil, nil
}

func (r *pairRound) buildAcceptPart() (part []byte, evidence *Evidence, err error) {
	m, secrets := r.member, r.secrets
	defer secrets.eraseReceiverSecrets()
	if r.pair.isReset {
		m.cache.removeReceiverSetup(r.peerKey, secrets.setupID)
		return nil, nil, nil
	}
	decoded, err := decodeProduct(r.received)
	if err != nil {
		return nil, nil, err
	}
	var accepted *acceptedProduct
	inputs := [inputCount]group.Point{m.nonces[r.peer], m.attempt.getPublicShare(r.peer)}
	hasPassed, evidence := m.cache.runCheck(r.peerKey, m.step.Pass, func() bool {
		accepted = secrets.extension.checkProduct(r.pair.previousDigest, r.pair.rowsDigest, decoded, inputs)
		return accepted != nil
	}, func() *Evidence { return r.buildEvidence(secrets.receiverSeed, secrets.receivedSetup) })
	secrets.receiverSeed = Seed{}
	if !hasPassed {
		return nil, evidence, nil
	}
	defer eraseValue(accepted)
	m.cache.addSetups(r.peerKey, m.cacheGeneration, nil, secrets.freshSetup)
	secrets.receivedShares, part = accepted.shares, make([]byte, scalarSize)
	m.secrets.mask.subtractElement(accepted.chi).storeBytes(part)
	return part, nil, nil
}

// buildEvidence copies the parts, whose buffers also hold those of other peers.
func (r *pairRound) buildEvidence(seed Seed, setup []byte) *Evidence {
	return &Evidence{Context: *r.member.session.Context, Attempt: *r.member.attempt.Attempt, Envelope: *r.envelope,
		Accuser: r.member.index, Seed: seed, Setup: bytes.Clone(setup), Part: bytes.Clone(r.received)}
}
