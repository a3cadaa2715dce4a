package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Limits of one call of CommitPads.
const (
	// MaxPadBatchSize limits the pads of one range.
	MaxPadBatchSize = 128
	// MaxPadRangeCount limits the ranges.
	MaxPadRangeCount = 256
	// MaxPadCount limits the pads of all ranges, which take about 25 ms to compute.
	MaxPadCount = 1024
)

// PadNonce is drawn by each process of a dealer, so that no other process knows or uses its signed pads.
type PadNonce [16]byte

// PadStream identifies a sequence of one-time pads that one process of a dealer shares with one recipient.
type PadStream Digest

// ComputePadStream reads only the signing and exchange keys of dealer and recipient.
func ComputePadStream(clusterID ClusterID, curve group.ID, dealer, recipient *Member, nonce PadNonce) PadStream {
	return PadStream(ComputeDigest("pad-stream", clusterID[:], encodeInteger(curve), dealer.SigningKey[:],
		dealer.ExchangeKey, recipient.SigningKey[:], recipient.ExchangeKey, nonce[:]))
}

// ComputePadStream returns the stream of the dealer and the member with these valid indices.
func (s *Session) ComputePadStream(dealer, recipient Index, nonce PadNonce) PadStream {
	return ComputePadStream(s.ClusterID, s.Curve, s.GetDealer(dealer), s.GetMember(recipient), nonce)
}

func (p PadStream) derivePad(g group.Group, pairKey *Secret, index uint32) group.Scalar {
	context := ComputeDigest("pad-index", p[:], encodeInteger(index))
	return deriveScalar(g.NewScalar(), "signed-pad", pairKey, &context, 0, 0)
}

func (p PadStream) computeLeaf(index uint32, commitment []byte) Digest {
	return ComputeDigest("pad-leaf", p[:], encodeInteger(index), commitment)
}

// newTree takes the concatenated commitments of at least one pad, of which the first has the index start.
func (p PadStream) newTree(g group.Group, start uint32, commitments []byte) padTree {
	return newPadTree(len(commitments)/g.GetPointSize(), func(offset int) Digest {
		return p.computeLeaf(start+uint32(offset), getElement(commitments, offset, g.GetPointSize()))
	})
}

func computePadRootDigest(root Digest) Digest { return ComputeDigest("pad-root", root[:]) }

// PadRange names consecutive pads of the stream between Dealer and the operator that is asked for them.
type PadRange struct {
	// Dealer needs no encryption key.
	Dealer       Member
	Curve        group.ID
	Nonce        PadNonce
	Start, Count uint32
}

// Transcode implements wire.Value.
func (r *PadRange) Transcode(c *wire.Codec) {
	r.Dealer.Transcode(c)
	wire.Uint(c, &r.Curve)
	c.Fixed(r.Nonce[:])
	wire.Uint(c, &r.Start)
	wire.Uint(c, &r.Count)
}

// Validate checks everything but the dealer's keys, and returns the group of the pads.
func (r *PadRange) Validate() (group.Group, error) {
	if r.Count == 0 || r.Count > MaxPadBatchSize || r.Start > math.MaxUint32-r.Count {
		return nil, fmt.Errorf("the range has %d pads from index %d, expected 1 to %d with 32-bit indices", r.Count,
			r.Start,
			MaxPadBatchSize)
	}
	return group.Get(r.Curve)
}

// CountPads returns the number of pads in ranges.
func CountPads(ranges []PadRange) (padCount int) {
	for index := range ranges {
		padCount += int(ranges[index].Count)
	}
	return padCount
}

// PadCommitments is a recipient's signed answer to a list of ranges.
type PadCommitments struct {
	// Commitments concatenates the wire encoding of each pad times the generator, in the order of the ranges.
	Commitments []byte
	// Hints are those of group.DecodeHintedPoints. The signature covers neither them nor SignatureHint.
	Hints         []byte
	Signature     signature.Signature
	SignatureHint group.Hint
}

// Transcode implements wire.Value.
func (p *PadCommitments) Transcode(c *wire.Codec) {
	c.Bytes(&p.Commitments, MaxPadCount*maxPointSize)
	c.Bytes(&p.Hints, MaxPadCount*group.HintSize)
	c.Fixed(p.Signature[:])
	c.Fixed(p.SignatureHint[:])
}

// CommitPads returns the operator's commitments to ranges, as their recipient. It is deterministic and keeps no state,
// so any party may ask for any range. It fails only for a malformed list.
func (k *Keyring) CommitPads(ranges []PadRange) (*PadCommitments, error) {
	padCount := CountPads(ranges)
	if len(ranges) == 0 || len(ranges) > MaxPadRangeCount || padCount > MaxPadCount {
		return nil, fmt.Errorf("%d ranges have %d pads, expected 1 to %d ranges and at most %d pads", len(ranges), padCount,
			MaxPadRangeCount, MaxPadCount)
	}
	recipient := &Member{SigningKey: k.signingKey.GetPublicKey(), ExchangeKey: k.public.Keys[purposeExchange]}
	padsByGroup := make(map[group.Group][]group.Scalar)
	for index := range ranges {
		r := &ranges[index]
		g, rangeErr := r.Validate()
		pairKey, keyErr := k.pairKeys.getPairKey(k.scalars[purposeExchange], &r.Dealer)
		if err := errors.Join(rangeErr, keyErr); err != nil {
			return nil, err
		}
		stream := ComputePadStream(k.clusterID, r.Curve, &r.Dealer, recipient, r.Nonce)
		for offset := range r.Count {
			padsByGroup[g] = append(padsByGroup[g], stream.derivePad(g, &pairKey, r.Start+offset))
		}
	}
	result := computePadCommitments(ranges, padsByGroup)
	digest, err := result.ComputeDigest(k.clusterID, recipient, ranges)
	if err != nil {
		return nil, err
	}
	result.Signature, result.SignatureHint = k.signingKey.SignHinted(digest)
	return result, nil
}

// computePadCommitments multiplies and encodes the pads of each curve together, which shares field inversions.
func computePadCommitments(ranges []PadRange, padsByGroup map[group.Group][]group.Scalar) *PadCommitments {
	remaining := make(map[group.ID]*PadCommitments)
	for g, pads := range padsByGroup {
		commitments, hints := group.AppendHintedPoints(nil, group.MultiplyBaseEach(g, pads))
		remaining[g.GetID()] = &PadCommitments{Commitments: commitments, Hints: hints}
	}
	padCount := CountPads(ranges)
	result := &PadCommitments{Commitments: make([]byte, 0, padCount*maxPointSize),
		Hints: make([]byte, 0, padCount*group.HintSize)}
	for index := range ranges {
		commitments, hints := remaining[ranges[index].Curve].takeRange(&ranges[index])
		result.Commitments, result.Hints = append(result.Commitments, commitments...), append(result.Hints, hints...)
	}
	return result
}

// takeRange removes the first commitments and hints, for a valid range. It returns nils if there are too few.
func (p *PadCommitments) takeRange(r *PadRange) (commitments, hints []byte) {
	g, _ := group.Get(r.Curve)
	size, hintSize := int(r.Count)*g.GetPointSize(), int(r.Count)*group.HintSize
	if len(p.Commitments) < size || len(p.Hints) < hintSize {
		return nil, nil
	}
	commitments, hints, p.Commitments, p.Hints = p.Commitments[:size], p.Hints[:hintSize], p.Commitments[size:],
		p.Hints[hintSize:]
	return commitments, hints
}

// buildTree returns a batch without a path for each valid range, and the tree whose leaves are the batches' roots.
func (p *PadCommitments) buildTree(
	clusterID ClusterID, recipient *Member, ranges []PadRange,
) ([]PadBatch, padTree, error) {
	batches, remaining := make([]PadBatch, len(ranges)), *p
	for index := range ranges {
		r, batch := &ranges[index], &batches[index]
		*batch = PadBatch{Stream: ComputePadStream(clusterID, r.Curve, &r.Dealer, recipient, r.Nonce), Start: r.Start}
		if batch.Commitments, batch.Hints = remaining.takeRange(r); batch.Commitments == nil {
			return nil, nil, fmt.Errorf("the commitments or their hints end in range %d of %d", index+1, len(ranges))
		}
	}
	if extraSize := len(remaining.Commitments) + len(remaining.Hints); extraSize > 0 {
		return nil, nil, fmt.Errorf("the commitments and their hints have %d trailing bytes", extraSize)
	}
	return batches, newPadTree(len(ranges), func(index int) Digest {
		g, _ := group.Get(ranges[index].Curve)
		return batches[index].Stream.newTree(g, ranges[index].Start, batches[index].Commitments).getRoot()
	}), nil
}

// ComputeDigest returns what recipient signs for one or more valid ranges.
func (p *PadCommitments) ComputeDigest(clusterID ClusterID, recipient *Member, ranges []PadRange) (Digest, error) {
	_, tree, err := p.buildTree(clusterID, recipient, ranges)
	if err != nil {
		return Digest{}, err
	}
	return computePadRootDigest(tree.getRoot()), nil
}

// SplitBatches verifies recipient's signature, and returns one batch for each of one or more valid ranges. Only the
// dealer of a batch can tell whether its commitments are correct.
func (p *PadCommitments) SplitBatches(clusterID ClusterID, recipient *Member, ranges []PadRange) ([]PadBatch, error) {
	batches, tree, err := p.buildTree(clusterID, recipient, ranges)
	if err != nil {
		return nil, err
	}
	if !signature.Verify(recipient.SigningKey, computePadRootDigest(tree.getRoot()), p.Signature) {
		return nil, fmt.Errorf("the pad commitments of operator %d have an invalid signature", recipient.Operator)
	}
	for index := range batches {
		batches[index].Path = tree.appendPath(make([]byte, 0, bits.Len(uint(len(ranges)))*len(Digest{})), index)
		batches[index].Signature, batches[index].SignatureHint = p.Signature, p.SignatureHint
	}
	return batches, nil
}

// PadBatch is the part of PadCommitments that the dealer of one range needs.
type PadBatch struct {
	Stream PadStream
	// Start is the index of the first pad.
	Start uint32
	PadCommitments
	// Path leads from the root of the batch to the signed root.
	Path []byte
}

// Transcode implements wire.Value.
func (b *PadBatch) Transcode(c *wire.Codec) {
	c.Fixed(b.Stream[:])
	wire.Uint(c, &b.Start)
	b.PadCommitments.Transcode(c)
	c.Bytes(&b.Path, maxPadPathSize/2)
}

// ParsedPadBatch is a batch with its Merkle tree. It shares no memory with the message that carried it.
type ParsedPadBatch struct {
	batch PadBatch
	tree  padTree
	// SignedDigest is what the recipient must have signed. Parsing does not verify that.
	SignedDigest Digest
}

// Parse checks the sizes of a batch of pads in g.
func (b *PadBatch) Parse(g group.Group) (*ParsedPadBatch, error) {
	padCount := len(b.Hints) / group.HintSize
	if padCount == 0 || padCount > MaxPadBatchSize || len(b.Commitments) != padCount*g.GetPointSize() ||
		len(b.Path)%len(Digest{}) != 0 || b.Start > math.MaxUint32-uint32(padCount) {
		return nil, fmt.Errorf("the batch from index %d has %d bytes of commitments, %d of hints and %d of path", b.Start,
			len(b.Commitments), len(b.Hints), len(b.Path))
	}
	parsed := &ParsedPadBatch{batch: *b, tree: b.Stream.newTree(g, b.Start, b.Commitments)}
	parsed.batch.Commitments, parsed.batch.Hints, parsed.batch.Path = bytes.Clone(b.Commitments), bytes.Clone(b.Hints),
		bytes.Clone(b.Path)
	parsed.SignedDigest = computePadRootDigest(computePadRoot(parsed.tree.getRoot(), b.Path))
	return parsed, nil
}

// GetEnd returns the index after that of the last pad.
func (p *ParsedPadBatch) GetEnd() uint32 { return p.batch.Start + uint32(len(p.tree)/2) }

// GetPad takes an index within the batch.
func (p *ParsedPadBatch) GetPad(index uint32) SignedPad {
	b, offset := &p.batch, int(index-p.batch.Start)
	path := p.tree.appendPath(make([]byte, 0, maxPadPathSize), offset)
	return SignedPad{Index: index, Commitment: getElement(b.Commitments, offset, len(b.Commitments)/(len(p.tree)/2)),
		Path: append(path, b.Path...), Signature: b.Signature, Hint: getElement(b.Hints, offset, group.HintSize)}
}

// SignedPad is a recipient's signed commitment to one pad of a stream.
type SignedPad struct {
	Index      uint32
	Commitment []byte
	// Path leads from the pad's leaf to the root that Signature covers.
	Path      []byte
	Signature signature.Signature
	// Hint is not part of the encoding.
	Hint []byte
}

// Transcode implements wire.Value.
func (p *SignedPad) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	c.Bytes(&p.Commitment, maxPointSize)
	c.Bytes(&p.Path, maxPadPathSize)
	c.Fixed(p.Signature[:])
}

// ComputeDigest returns what the recipient of stream has signed, if the pad is authentic.
func (p *SignedPad) ComputeDigest(stream PadStream) Digest {
	return computePadRootDigest(computePadRoot(stream.computeLeaf(p.Index, p.Commitment), p.Path))
}

// isCommitmentTo reports whether the commitment decodes to pad times the generator.
func (p *SignedPad) isCommitmentTo(g group.Group, pad group.Scalar) bool {
	commitment, err := g.DecodePoint(p.Commitment)
	return err == nil && commitment.Equal(g.NewPoint().MultiplyBase(pad))
}
