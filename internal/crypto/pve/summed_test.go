package pve

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// This file is the prototype of journal/summed-proofs.md: the computation of each role, without messages.

const summedDomain = "keyforge/v1/pve/summed"

// summedDealer holds one dealer's public messages, and its secrets between them.
type summedDealer struct {
	statement                     *Statement
	commitments, commitmentHints  []byte // S1, then V
	linkCommitment, rangeResponse []byte // L; S3, or nil after a rejection
	noncePoints, nonceHints       []byte // S4
	responses                     []byte // S5
	padCommitments                []group.Point
	paddedShares                  []group.Scalar

	prover            *prover
	attempt           *rangeAttempt
	chunks            [][ChunkCount]uint64
	witnesses, nonces []group.Scalar
}

func startSummedDealer(f *fixture, corruptChunks func([][ChunkCount]uint64)) *summedDealer {
	p, _ := newProver(f.statement, f.shares, f.random)
	d, g := &summedDealer{statement: f.statement, prover: p}, f.statement.Group
	for _, share := range f.shares {
		pad := drawScalar(g, f.random)
		d.chunks = append(d.chunks, splitShare(share))
		d.padCommitments = append(d.padCommitments, g.NewPoint().MultiplyBase(pad))
		d.paddedShares = append(d.paddedShares, pad.Add(pad, share))
	}
	corruptChunks(d.chunks)
	var values []uint64
	for _, chunks := range d.chunks {
		values = append(values, chunks[:]...)
	}
	p.appendCiphertext(func(points []group.Point) { p.tables.base.AddMultiples(points, values, chunkBits) })
	d.attempt = p.commitMasks(p.drawMasks())
	size := rowCount * p.KeyGroup.GetPointSize()
	d.commitments, d.linkCommitment = slices.Concat(p.encoded, d.attempt.commitments[:size]), d.attempt.commitments[size:]
	d.commitmentHints = slices.Concat(p.hints, d.attempt.hints)
	return d
}

func (d *summedDealer) commitNonces(weights *combination) {
	p, g := d.prover, d.prover.KeyGroup
	for _, chunkWeights := range weights.chunks {
		d.witnesses = append(d.witnesses, computeInnerProduct(g, chunkWeights, p.randomness))
	}
	column := make([]group.Scalar, rowCount)
	for b := range columnCount {
		for a := range column {
			column[a] = g.NewScalar().SetUint64(d.attempt.masks[a*columnCount+b])
		}
		d.witnesses = append(d.witnesses, computeInnerProduct(g, weights.rows, column))
	}
	d.witnesses = append(d.witnesses, computeInnerProduct(g, weights.rows, d.attempt.blindings))
	if p.isCrossCurve() {
		d.witnesses = append(d.witnesses, computeInnerProduct(g, d.attempt.linkMasks, weights.rows))
	}
	d.nonces = p.drawScalars(len(d.witnesses))
	d.noncePoints, d.nonceHints = p.commitNonces(d.nonces[:len(p.keys)], d.nonces[len(p.keys):], weights.generators)
}

// deriveSummedChallenges hashes the messages that exist so far. Dealers without a range response leave the sum.
func deriveSummedChallenges(dealers []*summedDealer) (*proof, *group.Transcript) {
	s, p := dealers[0].statement, new(proof)
	transcript := group.NewTranscript(s.KeyGroup, summedDomain)
	for _, d := range dealers {
		// The label is the receipt digest, which covers the dealing and the recipients.
		transcript.Append(d.statement.Label, d.commitments, d.linkCommitment)
	}
	p.challenges = s.deriveRangeChallenges(transcript, len(s.Keys))
	for _, d := range dealers {
		transcript.Append(d.rangeResponse)
	}
	p.weights = s.deriveCombination(transcript, p.challenges, len(s.Keys))
	for _, d := range dealers {
		transcript.Append(d.noncePoints)
	}
	p.challenge = transcript.ComputeScalar()
	for _, d := range dealers {
		transcript.Append(d.responses)
	}
	p.equationWeights = transcript.ComputeWeights(len(s.Keys) + 1)
	return p, transcript
}

// runSummedRounds runs the three further round trips, and returns the number of dealers in the sum.
func runSummedRounds(dealers []*summedDealer, maxCount int) (count int) {
	p, _ := deriveSummedChallenges(dealers)
	for _, d := range dealers {
		d.attempt.challenges = p.challenges
		if response, isHiding := d.prover.encodeResponses(d.attempt, d.chunks); isHiding && count < maxCount {
			d.rangeResponse = response
			count++
		}
	}
	p, _ = deriveSummedChallenges(dealers)
	for _, d := range dealers {
		if d.rangeResponse != nil {
			d.commitNonces(p.weights)
		}
	}
	p, _ = deriveSummedChallenges(dealers)
	for _, d := range dealers {
		for i, witness := range d.witnesses {
			d.responses = witness.Multiply(witness, p.challenge).Add(witness, d.nonces[i]).Append(d.responses)
		}
	}
	return count
}

func addScalarVectors(sums, values []group.Scalar) []group.Scalar {
	if sums == nil {
		return values
	}
	for i, value := range values {
		sums[i].Add(sums[i], value)
	}
	return sums
}

// verifySummedProof is a replica's work: one proof for the sum, and each dealer's pad commitments.
func verifySummedProof(dealers []*summedDealer) error {
	sum, transcript := deriveSummedChallenges(dealers)
	statement := *dealers[0].statement
	g, count := statement.KeyGroup, len(statement.Keys)
	var rows, commitments [][]group.Point
	var schnorrResponses, linkResponses []group.Scalar
	var claims []*Claim
	sum.linkCommitment = statement.Group.NewPoint()
	for _, d := range dealers {
		if d.rangeResponse == nil {
			continue
		}
		var own proof
		points, pointErr := group.DecodeHintedPoints(g, slices.Concat(d.commitments, d.noncePoints),
			slices.Concat(d.commitmentHints, d.nonceHints))
		responses, responseErr := decodeElements("response", d.responses, group.ScalarSize, g.DecodeScalar)
		if err := errors.Join(pointErr, responseErr,
			own.decodeResponses(g, d.rangeResponse, getRangeBits(count))); err != nil {
			return err
		}
		if statement.isCrossCurve() {
			link, err := statement.Group.DecodePoint(d.linkCommitment)
			if err != nil {
				return err
			}
			sum.linkCommitment.Add(sum.linkCommitment, link)
			linkResponses = addScalarVectors(linkResponses,
				convertIntegers(statement.Group, own.linkResponses, linkResponseSize))
		}
		rows, commitments = append(rows, points), append(commitments, d.statement.Commitments)
		sum.responses = addScalarVectors(sum.responses, own.responses)
		schnorrResponses = addScalarVectors(schnorrResponses, responses)
		pads := &Claim{statement: d.statement, keyEquation: newPointSum(g, 0), digest: transcript.ComputeDigest(),
			shareEquation: newPointSum(statement.Group, count)}
		for range count {
			pads.shareWeights = append(pads.shareWeights, statement.Group.NewScalar())
		}
		pads.RequirePadCommitments(d.padCommitments, d.paddedShares)
		claims = append(claims, pads)
	}
	ones := slices.Repeat([]uint64{1}, len(rows))
	points := group.CombineRows(g, ones, rows)
	statement.Commitments = vss.Commitments(group.CombineRows(statement.Group, ones, commitments))
	ciphertext := slices.Collect(slices.Chunk(points[:ChunkCount*(1+count)], ChunkCount))
	sum.ciphertext, points = Ciphertext{ciphertext[0], ciphertext[1:]}, points[ChunkCount*(1+count):]
	sum.maskCommitments, sum.recipientNonces = points[:rowCount], points[rowCount:][:count]
	sum.maskNonce, sum.plaintextNonce = points[rowCount+count], points[rowCount+count+1]
	sum.recipientResponses, sum.generatorResponses = schnorrResponses[:count], schnorrResponses[count:]

	equation := newPointSum(g, len(rows[0]))
	sum.addRandomizerEquations(equation)
	sum.addMaskEquation(equation, statement.listGenerators())
	sum.addPlaintextEquation(equation, statement.Keys)
	claim := &Claim{statement: &statement, keyEquation: equation, shareEquation: equation,
		digest: transcript.ComputeDigest()}
	if statement.isCrossCurve() {
		claim.shareEquation, claim.shareWeights = sum.buildLinkEquation(statement.Group)
		claim.shareEquation.base.Negate(joinChunks(statement.Group, linkResponses))
	}
	for _, weight := range sum.weights.recipients {
		product := g.NewScalar().Multiply(sum.challenge, weight)
		claim.shareWeights = append(claim.shareWeights, product.Negate(product))
	}
	if !verifyCombination(append(claims, claim)) {
		return ErrInvalidProof
	}
	return nil
}

func startSummedDealers(scheme Scheme, dealerCount, recipientCount, cheater int) (dealers []*summedDealer) {
	for seed := range dealerCount {
		dealers = append(dealers, startSummedDealer(newFixture(scheme, byte(seed), recipientCount),
			func(chunks [][ChunkCount]uint64) {
				if seed < cheater {
					chunks[0][0] ^= 1 << seed
				}
			}))
	}
	return dealers
}

func TestSummedProofRefusesWrongShares(t *testing.T) {
	for _, scheme := range []Scheme{edwardsScheme, crossCurveScheme} {
		for _, cheaterCount := range []int{0, 5} {
			dealers := startSummedDealers(scheme, 30, 2, cheaterCount)
			runSummedRounds(dealers, 21)
			if err := verifySummedProof(dealers); (err == nil) != (cheaterCount == 0) {
				t.Errorf("%s, %d cheaters: error is %v", formatScheme(scheme), cheaterCount, err)
			}
		}
	}
}

func BenchmarkSummedProof(b *testing.B) {
	for _, scheme := range []Scheme{edwardsScheme, crossCurveScheme} {
		for _, recipientCount := range []int{1, 2, 10} {
			name := fmt.Sprintf("%s/%d/", formatScheme(scheme), recipientCount)
			dealers := startSummedDealers(scheme, 32, recipientCount, 0)
			if count := runSummedRounds(dealers, 21); count != 21 {
				b.Fatalf("%d dealers answered, expected 21", count)
			}
			b.Run(name+"summed", func(b *testing.B) {
				for b.Loop() {
					if err := verifySummedProof(dealers); err != nil {
						b.Fatal(err)
					}
				}
			})
			var encodings, hints [21][]byte
			for seed := range encodings {
				f := newFixture(scheme, byte(seed), recipientCount)
				encodings[seed], hints[seed], _ = EncryptHinted(f.statement, f.shares, f.random)
			}
			b.Run(name+"batch", func(b *testing.B) {
				for b.Loop() {
					claims := make([]*Claim, len(encodings))
					for i, d := range dealers[:len(claims)] {
						claims[i], _ = DecodeClaim(d.statement, encodings[i], hints[i])
						claims[i].RequirePadCommitments(d.padCommitments, d.paddedShares)
					}
					if !verifyCombination(claims) {
						b.Fatal("the batch is invalid")
					}
				}
			})
			f := newFixture(scheme, 1, recipientCount)
			b.Run(name+"first-message", func(b *testing.B) {
				for b.Loop() {
					startSummedDealer(f, func([][ChunkCount]uint64) {})
				}
			})
			b.Run(name+"whole-proof", func(b *testing.B) {
				for b.Loop() {
					f.encryptShares(b)
				}
			})
		}
	}
}
