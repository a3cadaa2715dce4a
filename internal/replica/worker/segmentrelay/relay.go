// Package segmentrelay sends a follower's segments to the witnesses from one of its separate workers, and turns their
// signed acknowledgements into one certificate. The relay is not trusted: it sees only ciphertext, witnesses verify
// each piece, and replicas each certificate. It repeats nothing, because the leader then falls back to its own
// proposals. docs/witnesses.md is the specification.
package segmentrelay

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// maxPendingCount bounds the segments that await acknowledgements. Beyond it, the oldest is dropped.
	maxPendingCount = 64
	// maxLinkQueueSize is the number of unsent bytes above which a link to a witness receives no piece. It leaves room for
	// a batch of outcomes.
	maxLinkQueueSize = 2 * message.MaxOutcomeBatchBytes
)

// Config holds the ports of a Relay.
type Config struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	Sender  message.Sender
	Logger  *slog.Logger
	// GetQueueSize, if set, returns the unsent bytes on the link to a witness.
	GetQueueSize func(witness signature.PublicKey) int
	GetLeader    func() (replica int, isKnown bool)
}

// Relay is a deterministic state machine without durable state. Its methods must be called inside the loop.
type Relay struct {
	config  Config
	pending []*pendingSegment
	// unsent holds the requests in order, because a witness asks for a proof if it gets a later segment first. The first
	// one is being encoded.
	unsent []*message.SegmentRelayRequest
}

type pendingSegment struct {
	segment.Certificate
	digest      protocol.Digest
	witnessKeys []signature.PublicKey
	// responders holds the witnesses that have answered, by their index plus 1.
	responders protocol.IndexSet
}

// New returns a relay without segments.
func New(config Config) *Relay { return &Relay{config: config} }

// HandleRequest takes a request of the worker's replica.
func (r *Relay) HandleRequest(request *message.SegmentRelayRequest) {
	if len(r.unsent) == maxPendingCount {
		return
	}
	if r.unsent = append(r.unsent, request); len(r.unsent) == 1 {
		r.encodeFirstRequest()
	}
}

func (r *Relay) encodeFirstRequest() {
	request := r.unsent[0]
	var encoded *segment.Encoded
	var err error
	r.config.Loop.Offload(func() {
		encoded, err = segment.ComputePieces(request.Header.Header, request.WitnessKeys, request.DataPieces)
	}, func() {
		if err == nil {
			r.sendPieces(request, encoded)
		} else {
			r.config.Logger.Error("cannot relay a segment", "error", err)
		}
		if r.unsent[0], r.unsent = nil, r.unsent[1:]; len(r.unsent) > 0 {
			r.encodeFirstRequest()
		}
	})
}

func (r *Relay) sendPieces(request *message.SegmentRelayRequest, encoded *segment.Encoded) {
	if len(r.pending) == maxPendingCount {
		r.pending = slices.Delete(r.pending, 0, 1)
	}
	r.pending = append(r.pending, &pendingSegment{Certificate: segment.Certificate{Header: request.Header},
		digest: request.Header.ComputeDigest(), witnessKeys: request.WitnessKeys})
	for index, key := range request.WitnessKeys {
		if r.config.GetQueueSize == nil || r.config.GetQueueSize(key) <= maxLinkQueueSize {
			r.config.Sender.Send(key, &message.SegmentPiece{Header: request.Header, Piece: *encoded.GetPiece(index)})
		}
	}
}

// HandleAcknowledgement verifies at most one answer per witness and segment.
func (r *Relay) HandleAcknowledgement(witness signature.PublicKey, acknowledgement *message.SignedAcknowledgement) {
	position := slices.IndexFunc(r.pending, func(s *pendingSegment) bool {
		return s.digest == acknowledgement.HeaderDigest
	})
	if position < 0 {
		return
	}
	s, genesis := r.pending[position], r.config.Genesis
	index := slices.Index(s.witnessKeys, witness)
	if index < 0 || s.responders.Contains(protocol.Index(index+1)) {
		return
	}
	s.responders.Add(protocol.Index(index + 1))
	if !signature.Verify(witness, segment.ComputeAcknowledgementDigest(s.digest), acknowledgement.Signature) {
		return
	}
	s.Acknowledgements = append(s.Acknowledgements,
		protocol.Approval{Signer: uint8(index), Signature: acknowledgement.Signature})
	quorum := segment.NewQuorum(len(s.witnessKeys), int(genesis.CommitteeSize-genesis.Threshold))
	if len(s.Acknowledgements) == quorum.AcknowledgementCount {
		r.pending = slices.Delete(r.pending, position, position+1)
		r.sendCertificate(s.Certificate)
	}
}

// sendCertificate spares the leader, which adopts the size that two followers announce.
func (r *Relay) sendCertificate(certificate segment.Certificate) {
	slices.SortFunc(certificate.Acknowledgements, func(a, b protocol.Approval) int {
		return cmp.Compare(a.Signer, b.Signer)
	})
	leader, isKnown := r.config.GetLeader()
	for index, replica := range r.config.Genesis.Referees {
		if !isKnown || index != leader {
			r.config.Sender.Send(replica.Key, &message.SegmentCertificate{Certificate: certificate})
		}
	}
}
