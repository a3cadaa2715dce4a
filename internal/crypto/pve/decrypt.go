package pve

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const (
	// maxDealerCount keeps the search radius within an int64.
	maxDealerCount = 1 << 16
	// The baby-step tables take 256 KiB and 16 MiB.
	honestTableBits = 15
	provenTableBits = 21
	// stepBatchSize is the number of steps that share a field inversion.
	stepBatchSize = 256
)

// ErrChunkOutOfRange reports that the key is wrong, or that the ciphertext is
// not a sum of verified ciphertexts.
var ErrChunkOutOfRange = errors.New("a chunk lies outside the proven range")

// DecodeSum parses count concatenated wire points of a summed ciphertext. It
// accepts the identity: colluding dealers can choose randomizers that cancel,
// and refusing their sum would lock the recipient out of its share.
func DecodeSum(g group.Group, encoded []byte, count int) ([]group.Point, error) {
	if len(encoded) != count*g.GetPointSize() {
		return nil, fmt.Errorf("summed ciphertext is %d bytes, expected %d points of %d bytes", len(encoded), count,
			g.GetPointSize())
	}
	return decodeElements("summed ciphertext point", encoded, g.GetPointSize(), func(field []byte) (group.Point, error) {
		point, err := g.DecodePoint(field)
		if errors.Is(err, group.ErrIdentity) {
			return g.NewPoint(), nil
		}
		return point, err
	})
}

// Decrypt returns the sum of one recipient's shares from the sum of dealerCount
// verified ciphertexts, each for at most maxRecipientCount recipients.
//
// Honest chunks take tens of milliseconds, in a number of steps that does not
// depend on their values. Oversized chunks take time proportional to their
// magnitude, up to tens of seconds, and 16 MiB of memory.
func Decrypt(
	ctx context.Context, scheme Scheme, key group.Scalar, randomizers, chunks []group.Point, dealerCount,
	maxRecipientCount int,
) (group.Scalar, error) {
	g := scheme.KeyGroup
	if len(randomizers) != ChunkCount || len(chunks) != ChunkCount {
		return nil, fmt.Errorf("ciphertext has %d randomizers and %d chunks, expected %d of each", len(randomizers),
			len(chunks), ChunkCount)
	}
	if dealerCount < 1 || dealerCount > maxDealerCount || maxRecipientCount < 1 || maxRecipientCount > MaxRecipientCount {
		return nil, fmt.Errorf("dealerCount is %d and maxRecipientCount is %d, expected 1 to %d and 1 to %d",
			dealerCount, maxRecipientCount, maxDealerCount, MaxRecipientCount)
	}
	// The search runs in variable time and indexes memory by point, so it works
	// on a secret multiple of every point.
	transcript := group.NewTranscript(g, blindingDomain).Append(key.Append(nil))
	for _, chunk := range chunks {
		transcript.Append(chunk.Append(nil))
	}
	s := &search{group: g, shareGroup: scheme.Group, blinding: transcript.ComputeScalar()}
	for j, chunk := range chunks {
		target := g.NewPoint().Multiply(key, randomizers[j])
		s.targets[j] = target.Subtract(chunk, target).Multiply(s.blinding, target)
	}

	honestRadius := int64(dealerCount) << (chunkBits - 1)
	if err := s.scanRange(ctx, honestTableBits, honestRadius, honestRadius, false); err != nil {
		return nil, err
	}
	if !s.isComplete() {
		if err := s.scanRange(ctx, provenTableBits, 0, int64(dealerCount)<<getRangeBits(maxRecipientCount),
			true); err != nil {
			return nil, err
		}
	}
	if !s.isComplete() {
		return nil, ErrChunkOutOfRange
	}
	return joinChunks(scheme.Group, s.solutions[:]), nil
}

// search finds the logarithms of the targets to the base blinding * G by
// baby-step giant-step.
type search struct {
	group    group.Group
	blinding group.Scalar
	targets  [ChunkCount]group.Point
	// solutions holds each signed integer modulo the order of shareGroup.
	solutions  [ChunkCount]group.Scalar
	shareGroup group.Group
}

func (s *search) isComplete() bool { return !slices.Contains(s.solutions[:], nil) }

func (s *search) multiplyBase(value int64) group.Point {
	scalar := convertInteger(s.group, value)
	return s.group.NewPoint().MultiplyBase(scalar.Multiply(scalar, s.blinding))
}

// convertInteger maps a signed integer to a scalar without branching on its sign.
func convertInteger(g group.Group, value int64) group.Scalar {
	const bias = 1 << 63
	scalar := g.NewScalar().SetUint64(uint64(value) + bias)
	return scalar.Subtract(scalar, g.NewScalar().SetUint64(bias))
}

// scanRange searches outward from center until it has covered radius. With
// stopEarly, it stops working on a chunk as soon as that chunk is solved.
func (s *search) scanRange(ctx context.Context, tableBits int, center, radius int64, stopEarly bool) error {
	table, err := buildBabyStepTable(ctx, s.group.NewProgression(s.group.NewPoint(), s.multiplyBase(1)), tableBits)
	if err != nil {
		return err
	}
	// Fingerprints ignore the sign, so 2^tableBits baby steps cover this many values.
	stride := int64(2)<<tableBits - 1
	fingerprints := make([]uint64, stepBatchSize)
	for j, target := range s.targets {
		start := s.group.NewPoint().Subtract(target, s.multiplyBase(center))
		steps := [2]int64{stride, -stride}
		var progressions [2]group.Progression
		for direction, step := range steps {
			progressions[direction] = s.group.NewProgression(start, s.multiplyBase(-step))
		}
		for first := int64(0); (first-1)*stride <= radius && (!stopEarly || s.solutions[j] == nil); first += stepBatchSize {
			if err := ctx.Err(); err != nil {
				return err
			}
			for direction, step := range steps {
				progressions[direction].ReadFingerprints(fingerprints)
				for i, fingerprint := range fingerprints {
					table.visitMatches(fingerprint, func(babyStep int64) {
						giantStep := center + (first+int64(i))*step
						s.checkCandidate(j, giantStep+babyStep)
						s.checkCandidate(j, giantStep-babyStep)
					})
				}
			}
		}
	}
	return nil
}

func (s *search) checkCandidate(chunk int, value int64) {
	if s.multiplyBase(value).Equal(s.targets[chunk]) {
		s.solutions[chunk] = convertInteger(s.shareGroup, value)
	}
}

// babyStepTable is a half-full hash table with linear probing. A slot holds a
// tag from the fingerprint above the baby step. Tags are odd, so 0 is empty.
type babyStepTable struct {
	slots    []uint32
	stepMask uint32
}

func buildBabyStepTable(ctx context.Context, multiples group.Progression, tableBits int) (*babyStepTable, error) {
	table := &babyStepTable{slots: make([]uint32, 2<<tableBits), stepMask: 1<<tableBits - 1}
	fingerprints := make([]uint64, stepBatchSize)
	for first := uint32(0); first <= table.stepMask; first += stepBatchSize {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		multiples.ReadFingerprints(fingerprints)
		for i, fingerprint := range fingerprints {
			index, tag := table.splitFingerprint(fingerprint)
			for table.slots[index] != 0 {
				index = (index + 1) & (len(table.slots) - 1)
			}
			table.slots[index] = tag | (first + uint32(i))
		}
	}
	return table, nil
}

func (t *babyStepTable) splitFingerprint(fingerprint uint64) (index int, tag uint32) {
	return int(fingerprint & uint64(len(t.slots)-1)), uint32(fingerprint>>32)&^t.stepMask | (t.stepMask + 1)
}

// visitMatches calls visit for every baby step with this fingerprint, and
// occasionally for one with another fingerprint.
func (t *babyStepTable) visitMatches(fingerprint uint64, visit func(babyStep int64)) {
	index, tag := t.splitFingerprint(fingerprint)
	for ; t.slots[index] != 0; index = (index + 1) & (len(t.slots) - 1) {
		if t.slots[index]&^t.stepMask == tag {
			visit(int64(t.slots[index] & t.stepMask))
		}
	}
}
