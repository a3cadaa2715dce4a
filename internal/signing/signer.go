// Package signing is the holders' and the coordinators' part in a threshold signature. It runs ROAST (Ruffing, Ronge,
// Jin, Schneider-Bensch and Schröder, 2022) over package frost. It is deterministic and keeps no durable state.
package signing

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/frost"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// runTimeout is the time after which holders and coordinators discard a run.
	runTimeout = 10 * time.Second
	// maxRunCount limits the runs of one coordinator, there and on each holder. A further one evicts the oldest.
	maxRunCount = 1024
)

// SignerConfig holds the ports of a Signer.
type SignerConfig struct {
	Policy
	SigningKey *signature.PrivateKey
	Loop       eventloop.Loop
	Sender     message.Sender
	// Random must be cryptographically secure, and must never repeat: two partial signatures with one nonce can
	// reveal the share.
	Random io.Reader
	Logger *slog.Logger
	// FindShare calls done, inside the loop, if the operator has a share of publicKey from that session.
	FindShare func(publicKey []byte, session protocol.SessionID, done func(protocol.Index, group.Scalar))
}

// Signer is an operator's part. Its methods must be called inside the loop.
type Signer struct {
	config            SignerConfig
	runsByCoordinator map[signature.PublicKey]*simplelru.LRU[message.RunID, *signerRun]
}

type signerRun struct {
	*protocol.SigningSession
	id            message.RunID
	authorization *protocol.Authorization
	timer         eventloop.Timer
	attemptCount  int

	// The remaining fields are set once the share is found.
	index       protocol.Index
	share       group.Scalar
	secretNonce frost.SecretNonce
	publicNonce frost.PublicNonce
}

// NewSigner returns a signer without runs.
func NewSigner(config SignerConfig) *Signer {
	s := &Signer{config, make(map[signature.PublicKey]*simplelru.LRU[message.RunID, *signerRun])}
	for _, coordinator := range config.Authority.GetAuthority().Genesis.Coordinators {
		// NewLRU fails only for a size below 1.
		s.runsByCoordinator[coordinator.Key], _ = simplelru.NewLRU(maxRunCount, func(_ message.RunID, run *signerRun) {
			run.timer.Stop()
			run.secretNonce.EraseSecret()
		})
	}
	return s
}

// HandleMessage reports whether received is of a type that a signer consumes, and from a coordinator.
func (s *Signer) HandleMessage(from signature.PublicKey, received message.Message) bool {
	if s.runsByCoordinator[from] == nil {
		return false
	}
	var err error
	switch received := received.(type) {
	case *message.NonceRequest:
		err = s.joinRun(from, received)
	case *message.PartialRequest:
		err = s.signPartial(from, received)
	default:
		return false
	}
	if err != nil {
		s.config.Logger.Debug("refused to sign", "coordinator", from, "error", err)
	}
	return true
}

// verifyRequest checks everything but the generation. The coordinator chooses that, which is safe: under commitments
// that the share does not match, frost.Session.SignPartial returns nothing.
func (s *Signer) verifyRequest(request *message.NonceRequest) (*signerRun, error) {
	authorization, err := s.config.VerifyRequest(&request.Request, protocol.PurposeSign)
	if err != nil {
		return nil, err
	}
	genesis := s.config.Authority.GetAuthority().Genesis
	session, err := protocol.NewSigningSession(&request.Context)
	switch {
	case err != nil:
		return nil, err
	case session.ClusterID != genesis.ClusterID || session.Threshold != int(genesis.Threshold):
		return nil, errors.New("the signing context has another cluster ID or threshold than the genesis")
	case session.AuthorizationDigest != authorization.ComputeDigest(genesis.ClusterID):
		return nil, errors.New("the signing context names another authorization")
	case !bytes.Equal(session.PublicKey, authorization.PublicKey) || !slices.Equal(session.Tweaks, authorization.Tweaks):
		return nil, errors.New("the authorization is for another key or other tweaks")
	case protocol.ComputeMessageDigest(request.Salt, session.Message) != authorization.MessageDigest:
		return nil, errors.New("the authorization is for another message")
	}
	return &signerRun{SigningSession: session, id: request.RunID, authorization: authorization}, nil
}

func (s *Signer) joinRun(coordinator signature.PublicKey, request *message.NonceRequest) error {
	runs := s.runsByCoordinator[coordinator]
	if run, isJoined := runs.Peek(request.RunID); isJoined {
		if run.share != nil {
			s.config.Sender.Send(coordinator, &message.NonceResponse{RunID: run.id, Nonce: run.publicNonce})
		}
		return nil
	}
	run, err := s.verifyRequest(request)
	if err != nil {
		return err
	}
	run.timer = s.config.Loop.Schedule(runTimeout, func() { runs.Remove(run.id) })
	runs.Add(run.id, run)
	s.config.FindShare(run.PublicKey, run.SessionID, func(index protocol.Index, share group.Scalar) {
		if current, _ := runs.Peek(run.id); current == run {
			run.index, run.share = index, share
			s.config.Sender.Send(coordinator, new(s.generateNonce(run)))
		}
	})
	return nil
}

func (s *Signer) generateNonce(run *signerRun) message.NonceResponse {
	run.secretNonce, run.publicNonce = frost.GenerateNonce(s.config.Random, run.Group, run.share)
	return message.NonceResponse{RunID: run.id, Nonce: run.publicNonce}
}

func (s *Signer) signPartial(coordinator signature.PublicKey, request *message.PartialRequest) error {
	run, isJoined := s.runsByCoordinator[coordinator].Peek(request.RunID)
	if !isJoined || run.share == nil {
		return fmt.Errorf("run %x is unknown", request.RunID)
	}
	faultLimit := int(s.config.Authority.GetAuthority().Genesis.CommitteeSize) - run.Threshold
	if run.attemptCount++; run.attemptCount > faultLimit+1 {
		return fmt.Errorf("run %x exceeds the %d attempts that ROAST can need", run.id, faultLimit+1)
	}
	if err := s.config.checkAuthorization(run.authorization); err != nil {
		return err
	}
	attempt, err := run.DecodeAttempt(&request.Attempt, request.Hints)
	if err != nil {
		return err
	}
	value, err := attempt.SignPartial(int(run.index), run.share, run.secretNonce)
	if err != nil {
		return err
	}
	partial := protocol.PartialSignature{Value: [group.ScalarSize]byte(value)}
	partial.Signature = s.config.SigningKey.Sign(run.ComputePartialDigest(&request.Attempt, run.index, partial.Value))
	s.config.Sender.Send(coordinator, &message.PartialResponse{Partial: partial, Next: s.generateNonce(run)})
	return nil
}
