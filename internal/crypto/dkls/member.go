package dkls

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ErrJoinUsed means that the member has signed, has abandoned its attempt, or was erased.
var ErrJoinUsed = errors.New("the join was already used or erased")

// Answer is a member's response to a Request. It has an Envelope, or it abandons the attempt.
type Answer struct {
	Envelope *Envelope
	// Parts is indexed by the recipient's offset. It is empty in RoundSign.
	Parts [][]byte
	// Evidence convicts other signers, possibly of cheating in another attempt.
	Evidence []*Evidence
	// UndecodableAuthor, if not 0, is the index of a signer whose part in the request fails CheckPartEncoding.
	UndecodableAuthor uint8
}

// Member is one signer's state from its join to its partial signature. It is safe for concurrent use, and has no
// encoding. It enforces these rules, and breaking one of the last three can give a single peer the key:
//
//  1. After the first step, it answers only with every peer's envelope of the previous step.
//  2. A join serves one attempt. Steps only advance, and a repeated request gets the stored answer.
//  3. It signs once, whatever the pass, and erases its secrets first.
//  4. It caches a fresh setup only after that setup's check has passed and its seed is erased.
type Member struct {
	mutex   sync.Mutex
	session *Session
	index   uint8
	cache   *SetupCache
	// erasureCount is that of the cache at the join.
	erasureCount uint64
	opening      []byte
	// secrets is nil once the join is used.
	secrets *memberSecrets

	// The remaining fields are set by the first step. Lists are indexed by offset.
	attempt *BoundAttempt
	offset  int
	step    Step
	answer  *Answer
	// sending and receiving hold the pairs in which the member is the sender, and the receiver.
	sending, receiving []pairState
	nonces             []group.Point
}

type memberSecrets struct {
	// inputs holds the nonce k and the share x, and mask is φ.
	inputs [inputCount]element
	mask   element
	// seed enters the randomness of every step.
	seed  Seed
	peers []peerSecrets
}

// NewMember draws a join for the holder of share, whose signing key is that of cache. It fails unless the session lists
// that key and share at index: under forged commitments, honest messages would be evidence.
func NewMember(session *Session, index uint8, share group.Scalar, cache *SetupCache, random Seed) (*Member, error) {
	defer clear(random[:])
	if index < 1 || int(index) > len(session.Committee) || session.Committee[index-1] != cache.signingKey.GetPublicKey() {
		return nil, fmt.Errorf("the committee does not have this operator's signing key at index %d", index)
	}
	if !session.commitments.VerifyShare(curve, int(index), share) {
		return nil, errors.New("the share does not match the context's commitments")
	}
	secrets := &memberSecrets{inputs: [inputCount]element{1: convertScalar(share)}}
	// The context and the share keep a repeated output of the random source from repeating a nonce in another run.
	encodedShare := share.Append(nil)
	defer clear(encodedShare)
	secrets.seed = computeDigest("join", session.contextDigest[:], random[:], encodedShare)
	secrets.inputs[0], secrets.mask = computeElement("nonce", secrets.seed[:]), computeElement("mask", secrets.seed[:])
	salt, nonce := computeDigest("commitment-salt", secrets.seed[:]), secrets.inputs[0].convertToScalar()
	defer eraseScalars(nonce)
	return &Member{session: session, index: index, cache: cache, erasureCount: cache.getErasureCount(), secrets: secrets,
		opening: curve.NewPoint().MultiplyBase(nonce).Append(salt[:])}, nil
}

// Format implements fmt.Formatter, and prints no secret.
func (m *Member) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "dkls.Member(%d)", m.index)
}

// GetJoin returns the member's commitment.
func (m *Member) GetJoin() Join {
	return Join{m.index, m.session.computeCommitment(m.index, m.opening)}
}

// EraseSecrets ends the join. It waits for a running AnswerRequest.
func (m *Member) EraseSecrets() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.eraseSecrets()
	m.answer = nil
}

func (m *Member) eraseSecrets() {
	if m.secrets != nil {
		for offset := range m.secrets.peers {
			m.secrets.peers[offset].eraseSecrets()
		}
		eraseValue(m.secrets)
	}
	m.secrets, m.sending, m.receiving = nil, nil, nil
}

// AnswerRequest returns the member's answer, which the caller must not modify. random must be new for each call. A
// request that is not authentic, or out of order, returns an error and changes nothing.
func (m *Member) AnswerRequest(request *Request, random Seed) (*Answer, error) {
	defer clear(random[:])
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.answer != nil && request.Step == m.step:
		return m.answer, nil
	case m.secrets == nil:
		return nil, ErrJoinUsed
	case !request.Step.canFollow(m.step):
		return nil, fmt.Errorf("step %v cannot follow step %v", request.Step, m.step)
	}
	acceptRequest := m.acceptEnvelopes
	if m.attempt == nil {
		acceptRequest = m.acceptAttempt
	}
	if err := acceptRequest(request); err != nil {
		return nil, err
	}
	previous := m.step
	seed := computeDigest("step", m.secrets.seed[:], m.attempt.id[:], wire.Encode(&request.Step), random[:])
	defer clear(seed[:])
	m.step, m.answer = request.Step, nil
	answer, err := m.buildAnswer(previous, request, &seed)
	if err != nil || answer.Envelope == nil || m.step.Round == RoundSign {
		m.eraseSecrets()
	}
	if err != nil {
		return nil, fmt.Errorf("abandoned the attempt in step %v: %w", m.step, err)
	}
	for _, evidence := range answer.Evidence {
		if err := evidence.Verify(); err != nil { // Only after a fault of this machine.
			return nil, fmt.Errorf("a check failed in step %v, and its evidence convicts nobody: %w", m.step, err)
		}
	}
	m.answer = answer
	return answer, nil
}

func (m *Member) acceptAttempt(request *Request) error {
	if request.Attempt == nil || !slices.Contains(request.Attempt.Joins, m.GetJoin()) {
		return errors.New("the attempt does not list this member's commitment")
	}
	attempt, err := m.session.BindAttempt(request.Attempt)
	if err != nil {
		return err
	}
	count := attempt.Threshold
	m.attempt, m.offset, m.secrets.peers = attempt, attempt.FindOffset(m.index), make([]peerSecrets, count)
	m.sending, m.receiving, m.nonces = make([]pairState, count), make([]pairState, count), make([]group.Point, count)
	m.nonces[m.offset], err = curve.DecodePoint(m.opening[len(m.opening)-pointSize:])
	return err
}

// getPair returns one of the member's own pairs.
func (m *Member) getPair(sender, receiver int) *pairState {
	if sender == m.offset {
		return &m.sending[receiver]
	}
	return &m.receiving[sender]
}

// acceptEnvelopes records the peers' messages of the current step, if all of them are authentic and well formed.
func (m *Member) acceptEnvelopes(request *Request) error {
	attempt, count := m.attempt, m.attempt.Threshold
	if len(request.Envelopes) != count || len(request.Parts) != count {
		return fmt.Errorf("the request has %d envelopes and %d parts, expected %d of each", len(request.Envelopes),
			len(request.Parts), count)
	}
	var signatures signature.Batch
	for peer := range count {
		if envelope := &request.Envelopes[peer]; peer != m.offset {
			signatures.Add(attempt.GetSigningKey(peer), attempt.ComputeEnvelopeDigest(envelope), envelope.Signature)
		}
	}
	if !signatures.Verify() {
		return errors.New("an envelope is not signed for this attempt")
	}
	pairs, nonces, errs := make([]pairState, count), make([]group.Point, count), make([]error, count)
	m.runForEachPeer(func(peer int) {
		envelope, pair := &request.Envelopes[peer], m.getPair(orderPair(m.step.Round, peer, m.offset))
		if nonces[peer], errs[peer] = attempt.checkEnvelope(envelope, peer, m.step); errs[peer] == nil {
			pairs[peer], errs[peer] = attempt.verifyPart(*pair, envelope, peer, m.offset, request.Parts[peer])
		}
		// Before RoundSign, the parts are those of RoundAccept for the pairs in which the member sends.
		if errs[peer] == nil && request.Step.Round == RoundSign && (!pairs[peer].isAccepted ||
			!m.receiving[peer].isAccepted) {
			errs[peer] = errors.New("a pair is not accepted, so the member cannot sign")
		}
	})
	for peer, err := range errs {
		if err != nil {
			return fmt.Errorf("signer %d in step %v: %w", attempt.Joins[peer].Index, m.step, err)
		}
	}
	for peer := range count {
		if peer != m.offset {
			*m.getPair(orderPair(m.step.Round, peer, m.offset)) = pairs[peer]
		}
		if nonces[peer] != nil {
			m.nonces[peer] = nonces[peer]
		}
	}
	return nil
}

func (m *Member) runForEachPeer(compute func(peer int)) {
	parallel.RunEach(m.attempt.Threshold, func(peer int) {
		if peer != m.offset {
			compute(peer)
		}
	})
}

func (m *Member) buildAnswer(previous Step, request *Request, seed *Seed) (*Answer, error) {
	for peer, join := range m.attempt.Joins {
		if peer == m.offset {
			continue
		}
		if evidence := m.cache.findEvidence(m.attempt.GetSigningKey(peer)); evidence != nil {
			return &Answer{Evidence: []*Evidence{evidence}}, nil
		}
		// The other parts are decoded where they are used.
		if previous.Round == RoundAccept && CheckPartEncoding(previous, request.Parts[peer]) != nil {
			return &Answer{UndecodableAuthor: join.Index}, nil
		}
	}
	answer := &Answer{Envelope: &Envelope{Author: m.index, Step: m.step}}
	var err error
	switch m.step.Round {
	case RoundSign:
		if answer.Envelope.Broadcast, err = m.signPartial(seed); err != nil {
			return nil, err
		}
	case RoundMultiply:
		answer.Envelope.Broadcast = m.opening
		fallthrough
	default:
		if abandonment := m.addParts(answer, request, seed); abandonment != nil {
			return abandonment, nil
		}
	}
	answer.Envelope.Signature = m.cache.signingKey.Sign(m.attempt.ComputeEnvelopeDigest(answer.Envelope))
	return answer, nil
}

// listPairRounds returns the work for each remaining pair in which the member sends a part now.
func (m *Member) listPairRounds(request *Request, seed *Seed) (rounds []*pairRound) {
	for peer := range m.attempt.Joins {
		pair := m.getPair(orderPair(m.step.Round, m.offset, peer))
		if peer == m.offset || pair.isAccepted {
			continue
		}
		*pair = m.attempt.preparePair(*pair, m.step, m.offset, peer)
		round := &pairRound{member: m, peer: peer, peerKey: m.attempt.GetSigningKey(peer), pair: pair,
			secrets: &m.secrets.peers[peer], seed: computeDigest("pair-seed", pair.id[:], seed[:])}
		if !m.step.startsPass() {
			round.envelope, round.received = &request.Envelopes[peer], request.Parts[peer]
		}
		rounds = append(rounds, round)
	}
	return rounds
}

// runChecks returns the evidence of those that fail in the fresh pass.
func (m *Member) runChecks(rounds []*pairRound, seed *Seed) (evidence []*Evidence) {
	var checks []*peerCheck
	var products []*receivedProduct
	for _, round := range rounds {
		if round.check != nil {
			checks, products = append(checks, round.check), append(products, round.product)
		}
	}
	if len(checks) == 0 {
		return nil
	}
	var passesAll func() bool
	if m.step.Round == RoundAccept {
		passesAll = func() bool { return areProductsValid(products, seed) }
	}
	m.cache.runChecks(m.step.Pass, checks, passesAll)
	for _, check := range checks {
		if check.evidence != nil {
			evidence = append(evidence, check.evidence)
		}
	}
	return evidence
}

// addParts adds a part for each remaining pair to answer, or returns the answer that abandons the attempt. It then
// still caches the fresh setups that have passed their check.
func (m *Member) addParts(answer *Answer, request *Request, seed *Seed) *Answer {
	rounds := m.listPairRounds(request, seed)
	errs := make([]error, len(rounds))
	parallel.RunEach(len(rounds), func(position int) { errs[position] = rounds[position].prepareCheck() })
	evidence := m.runChecks(rounds, seed)
	answer.Parts, answer.Envelope.PartDigests = make([][]byte, m.attempt.Threshold), make([]Digest, m.attempt.Threshold)
	parallel.RunEach(len(rounds), func(position int) {
		round := rounds[position]
		defer round.eraseSecrets()
		if errs[position] == nil {
			answer.Parts[round.peer], errs[position] = round.buildPart()
			answer.Envelope.PartDigests[round.peer] = round.pair.digest
		}
	})
	if len(evidence) > 0 {
		return &Answer{Evidence: evidence}
	}
	if position := slices.IndexFunc(errs, func(err error) bool { return err != nil }); position >= 0 {
		return &Answer{UndecodableAuthor: m.attempt.Joins[rounds[position].peer].Index}
	}
	return nil
}

// signPartial returns the member's partial signature, and only one whose proof verifies.
func (m *Member) signPartial(seed *Seed) ([]byte, error) {
	s, err := m.session.computeStatement(m.nonces)
	if err != nil {
		return nil, err
	}
	// factor is φ plus every ψ of a pair in which the member sends. It multiplies both of the member's inputs.
	factor, weights := m.secrets.mask, m.attempt.computeLagrangeWeights()
	var nonceSum, sentShareSum element
	var products productSum
	for peer := range m.secrets.peers {
		if secrets := &m.secrets.peers[peer]; peer != m.offset {
			factor = factor.addElement(loadElement(m.sending[peer].view[inputCount*pointSize:]))
			nonceSum = nonceSum.addElement(secrets.sentShares[0]).addElement(secrets.receivedShares[0])
			sentShareSum = sentShareSum.addElement(secrets.sentShares[1])
		}
	}
	products.addProduct(&factor, &m.secrets.inputs[0])
	u := nonceSum.addElement(products.reduceSum()).convertToScalar()

	products.addProduct(&factor, &m.secrets.inputs[1])
	sentShareSum = sentShareSum.addElement(products.reduceSum())
	products.addProduct(new(convertScalar(weights[m.offset])), &sentShareSum)
	for peer := range m.secrets.peers {
		if peer != m.offset {
			products.addProduct(new(convertScalar(weights[peer])), &m.secrets.peers[peer].receivedShares[1])
		}
	}
	v, mask := products.reduceSum().convertToScalar(), m.secrets.mask.convertToScalar()
	defer eraseScalars(v, mask)
	w := reduceDigest(m.session.Tweak)
	w.Multiply(w, s.r).Add(w, reduceDigest(m.session.MessageDigest)).Multiply(w, mask).Add(w, v.Multiply(v, s.r))

	view := encodeView(m.nonces, m.offset, m.getPair)
	partial := m.attempt.provePartial(m.offset, s, view, u, w, mask, seed)
	return partial, m.attempt.verifyPartial(m.offset, partial, view)
}
