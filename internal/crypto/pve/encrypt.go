package pve

import (
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// proverTables holds the precomputed multiples of the fixed generators.
type proverTables struct {
	base     *group.ShortTable
	columns  []*group.ShortTable
	blinding group.Table
	link     group.Table
}

var getProverTables = cachePerGroup(func(g group.Group) *proverTables {
	generators := getGenerators(g)
	tables := &proverTables{base: group.NewShortTable(g, g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(1)), chunkBits),
		blinding: g.NewTable(generators[blindingGeneratorIndex]), link: g.NewTable(generators[linkGeneratorIndex])}
	for _, generator := range generators[:columnCount] {
		tables.columns = append(tables.columns, group.NewShortTable(g, generator, getRangeBits(MaxRecipientCount)))
	}
	return tables
})

// PrepareProver builds the tables that the first call of Encrypt with keys in keyGroup would build.
func PrepareProver(keyGroup group.Group) { getProverTables(keyGroup) }

// Encrypt returns the ciphertext of shares, one per recipient, followed by the
// proof. It does not compare the shares with the commitments: call VerifyHinted
// before signing the result.
func Encrypt(s *Statement, shares []group.Scalar, random io.Reader) ([]byte, error) {
	encoded, _, err := EncryptHinted(s, shares, random)
	return encoded, err
}

// EncryptHinted is Encrypt that also returns the decoding hints of all points of KeyGroup, in their order.
func EncryptHinted(s *Statement, shares []group.Scalar, random io.Reader) (encoded, hints []byte, err error) {
	p, err := newProver(s, shares, random)
	if err != nil {
		return nil, nil, err
	}
	chunks := make([][ChunkCount]uint64, len(shares))
	for i, share := range shares {
		chunks[i] = splitShare(share)
	}
	p.appendCiphertext(func(points []group.Point) {
		values := make([]uint64, 0, len(points))
		for i := range chunks {
			values = append(values, chunks[i][:]...)
		}
		p.tables.base.AddMultiples(points, values, chunkBits)
	})
	for {
		attempt := p.commitMasks(p.drawMasks())
		if responses, areHiding := p.encodeResponses(attempt, chunks); areHiding {
			encoded = p.finishProof(attempt, responses)
			return encoded, p.hints, nil
		}
	}
}

func splitShare(share group.Scalar) (chunks [ChunkCount]uint64) {
	for i, digit := range share.AppendLittleEndian(nil) {
		chunks[8*i/chunkBits] |= uint64(digit) << (8 * i % chunkBits)
	}
	return chunks
}

// prover holds the secrets of one Encrypt call.
type prover struct {
	Scheme
	tables     *proverTables
	rangeBits  int
	keys       []group.Point
	stream     *sha3.SHAKE
	transcript *group.Transcript
	encoded    []byte
	hints      []byte
	randomness []group.Scalar // r
}

// rangeAttempt is the first message of a range proof, and its challenge.
type rangeAttempt struct {
	masks       *[repetitionCount]uint64 // sigma
	blindings   []group.Scalar           // beta
	linkMasks   []group.Scalar           // mu
	commitments []byte                   // V, then L
	hints       []byte
	transcript  *group.Transcript
	challenges  rangeChallenges
}

func newProver(s *Statement, shares []group.Scalar, random io.Reader) (*prover, error) {
	transcript, err := s.startTranscript()
	if err != nil {
		return nil, err
	}
	if len(shares) != len(s.Indices) {
		return nil, fmt.Errorf("%w: %d shares for %d recipients", ErrInvalidStatement, len(shares), len(s.Indices))
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("read the encryption seed: %w", err)
	}
	// Hashing the statement and the shares with the seed keeps nonces distinct
	// if random repeats, as it can in a restored virtual machine.
	hedge := group.NewTranscript(s.Group, randomnessDomain).Append(seed[:], transcript.ComputeDigest()[:])
	p := &prover{
		Scheme:     s.Scheme,
		tables:     getProverTables(s.KeyGroup),
		rangeBits:  getRangeBits(len(shares)),
		keys:       s.Keys,
		stream:     sha3.NewSHAKE256(),
		transcript: transcript,
		encoded:    make([]byte, 0, s.GetEncodedSize(len(shares))),
	}
	for _, share := range shares {
		hedge.Append(share.Append(nil))
	}
	_, _ = p.stream.Write(hedge.ComputeDigest()[:]) // SHAKE returns no errors
	p.randomness = p.drawScalars(ChunkCount)
	return p, nil
}

func (p *prover) drawScalars(count int) []group.Scalar {
	scalars := make([]group.Scalar, count)
	var wide [64]byte
	for i := range scalars {
		_, _ = p.stream.Read(wide[:])
		scalars[i] = p.KeyGroup.ReduceScalar(&wide)
	}
	return scalars
}

func (p *prover) drawMasks() *[repetitionCount]uint64 {
	var masks [repetitionCount]uint64
	var word [8]byte
	for k := range masks {
		_, _ = p.stream.Read(word[:])
		masks[k] = binary.BigEndian.Uint64(word[:]) >> (64 - p.rangeBits)
	}
	return &masks
}

// appendCiphertext appends R and C. addChunks adds each chunk times G to its point, in the order of C.
func (p *prover) appendCiphertext(addChunks func(points []group.Point)) {
	points := group.MultiplyBaseEach(p.KeyGroup, p.randomness)
	for _, table := range getKeyTables(p.KeyGroup, p.keys) {
		points = append(points, group.MultiplyEach(table, p.randomness)...)
	}
	addChunks(points[ChunkCount:])
	p.encoded, p.hints = group.AppendHintedPoints(p.encoded, points)
	p.transcript.Append(p.encoded)
}

func (p *prover) commitMasks(masks *[repetitionCount]uint64) *rangeAttempt {
	attempt := &rangeAttempt{masks: masks, blindings: p.drawScalars(rowCount)}
	commitments := group.MultiplyEach(p.tables.blinding, attempt.blindings)
	column := make([]uint64, rowCount)
	for b, table := range p.tables.columns {
		for a := range column {
			column[a] = masks[a*columnCount+b]
		}
		table.AddMultiples(commitments, column, p.rangeBits)
	}
	var linkCommitment []byte
	if p.isCrossCurve() {
		attempt.linkMasks, linkCommitment = p.commitLinkMasks(commitments)
	}
	attempt.commitments, attempt.hints = group.AppendHintedPoints(nil, commitments)
	attempt.commitments = append(attempt.commitments, linkCommitment...)
	attempt.transcript = p.transcript.Clone().Append(attempt.commitments)
	attempt.challenges = p.deriveRangeChallenges(attempt.transcript, len(p.keys))
	return attempt
}

// computeRangeResponses returns w: each mask plus the chunks that its challenge selects.
func computeRangeResponses(attempt *rangeAttempt, chunks [][ChunkCount]uint64) *[repetitionCount]uint64 {
	responses := *attempt.masks
	for i := range chunks {
		for j, chunk := range chunks[i] {
			for a := range rowCount {
				row := uint64(attempt.challenges.getRow(i, j, a))
				for b := range columnCount {
					responses[a*columnCount+b] += row >> b & 1 * chunk
				}
			}
		}
	}
	return &responses
}

// encodeResponses returns w, then y. They must be discarded unless areHiding (rejection sampling): an accepted w is
// uniform in [maxSum, 2^K) whatever the chunks are, and the number of attempts does not depend on them either.
func (p *prover) encodeResponses(attempt *rangeAttempt, chunks [][ChunkCount]uint64) (encoded []byte, areHiding bool) {
	maxSum := getMaxChunkSum(len(chunks))
	var violations uint64
	for _, response := range computeRangeResponses(attempt, chunks) {
		violations |= (response - maxSum | response) >> p.rangeBits
		var word [8]byte
		binary.BigEndian.PutUint64(word[:], response)
		encoded = append(encoded, word[8-rangeResponseSize:]...)
	}
	encoded, isLinkHiding := p.appendLinkResponses(encoded, attempt, chunks)
	return encoded, violations == 0 && isLinkHiding == 1
}

// finishProof appends the commitments and responses of attempt, then a Schnorr proof that they are consistent
// with the ciphertext and, on one curve, that the ciphertext is consistent with the statement's commitments.
func (p *prover) finishProof(attempt *rangeAttempt, encodedResponses []byte) []byte {
	g := p.KeyGroup
	transcript := attempt.transcript.Append(encodedResponses)
	weights := p.deriveCombination(transcript, attempt.challenges, len(p.keys))

	// The witnesses are rho for each recipient, then tau for each generator.
	var witnesses []group.Scalar
	for _, chunkWeights := range weights.chunks {
		witnesses = append(witnesses, computeInnerProduct(g, chunkWeights, p.randomness))
	}
	column := make([]group.Scalar, rowCount)
	for b := range columnCount {
		for a := range column {
			column[a] = g.NewScalar().SetUint64(attempt.masks[a*columnCount+b])
		}
		witnesses = append(witnesses, computeInnerProduct(g, weights.rows, column))
	}
	witnesses = append(witnesses, computeInnerProduct(g, weights.rows, attempt.blindings))
	if p.isCrossCurve() {
		witnesses = append(witnesses, computeInnerProduct(g, attempt.linkMasks, weights.rows))
	}

	nonces := p.drawScalars(len(witnesses))
	noncePoints, nonceHints := p.commitNonces(nonces[:len(p.keys)], nonces[len(p.keys):], weights.generators)
	p.hints = slices.Concat(p.hints, attempt.hints, nonceHints)
	challenge := transcript.Append(noncePoints).ComputeScalar()
	encoded := append(append(append(p.encoded, attempt.commitments...), encodedResponses...), noncePoints...)
	for i, witness := range witnesses {
		encoded = witness.Multiply(witness, challenge).Add(witness, nonces[i]).Append(encoded)
	}
	return encoded
}

// commitNonces returns the encodings of D, U and T.
func (p *prover) commitNonces(recipientNonces, generatorNonces, columnWeights []group.Scalar) (encoded, hints []byte) {
	g := p.KeyGroup
	points := group.MultiplyBaseEach(g, append(slices.Clip(recipientNonces), computeInnerProduct(g, columnWeights,
		generatorNonces)))
	plaintextPoint := g.SumSecretProducts(recipientNonces, p.keys)
	plaintextPoint.Subtract(plaintextPoint, points[len(recipientNonces)])
	return group.AppendHintedPoints(nil, append(points[:len(recipientNonces)], g.SumSecretProducts(generatorNonces,
		p.listGenerators()), plaintextPoint))
}
