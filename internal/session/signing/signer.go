// Package signing is the holders' and the coordinators' part in a threshold signature. It runs ROAST (Ruffing, Ronge,
// Jin, Schneider-Bensch and Schröder, 2022) over package frost. It is deterministic and keeps no durable state.
package signing

import (
	"bytes"
	"cmp"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// runTimeout is the time after which holders and coordinators discard a run.
	runTimeout = 10 * time.Second
	// maxRunCount limits the runs of one coordinator, there and on each holder. A further one evicts the oldest.
	maxRunCount = 1024
	// maxRunsPerAuthorization limits those that have one authorization. The leader starts at most six within runTimeout.
	maxRunsPerAuthorization = 8
	// warningsPerSecond and warningBurst limit the log lines about refused requests.
	warningsPerSecond = 1
	warningBurst      = 20
)

// SignerConfig holds the ports of a Signer.
type SignerConfig struct {
	Policy
	SigningKey *signature.PrivateKey
	Loop       eventloop.Loop
	Sender     message.Sender
	// Random must be cryptographically secure. If its output repeats, nonces repeat only within the same run. Two
	// partial signatures with one nonce can reveal the share.
	Random io.Reader
	Logger *slog.Logger
	// FindShare calls done, inside the loop, if the operator has a share of publicKey from that session.
	FindShare func(publicKey []byte, session protocol.SessionID, done func(Share))
}

// Share is a holder's share of one generation of a key.
type Share struct {
	Index protocol.Index
	Value group.Scalar
	// Pin is zero unless the holder knows that the key is pinned.
	Pin protocol.Digest
}

// Signer is an operator's part. Its methods must be called inside the loop.
type Signer struct {
	config            SignerConfig
	runsByCoordinator map[signature.PublicKey]*coordinatorRuns
	warningLimiter    *rate.Limiter
}

type coordinatorRuns struct {
	*simplelru.LRU[message.RunID, *signerRun]
	countByAuthorization map[protocol.Digest]int
}

type signerRun struct {
	*protocol.SigningSession
	id           message.RunID
	coordinator  signature.PublicKey
	grant        *protocol.Grant
	timer        eventloop.Timer
	attemptCount int
	hasSigned    bool

	// The remaining fields are set once the share is found, if its pin admits the grant.
	share       *Share
	secretNonce frost.SecretNonce
	publicNonce frost.PublicNonce
}

// NewSigner returns a signer without runs.
func NewSigner(config SignerConfig) *Signer {
	s := &Signer{config, make(map[signature.PublicKey]*coordinatorRuns), rate.NewLimiter(warningsPerSecond, warningBurst)}
	for _, coordinator := range config.Authority.GetAuthority().Genesis.Coordinators {
		runs := &coordinatorRuns{countByAuthorization: make(map[protocol.Digest]int)}
		runs.LRU, _ = simplelru.NewLRU(maxRunCount, runs.discardRun) // NewLRU fails only for a size below 1.
		s.runsByCoordinator[coordinator.Key] = runs
	}
	return s
}

func (r *coordinatorRuns) discardRun(_ message.RunID, run *signerRun) {
	run.timer.Stop()
	run.secretNonce.EraseSecret()
	r.countByAuthorization[run.AuthorizationDigest]--
	if r.countByAuthorization[run.AuthorizationDigest] == 0 {
		delete(r.countByAuthorization, run.AuthorizationDigest)
	}
}

func (s *Signer) logRefusal(coordinator signature.PublicKey, context *protocol.SigningContext, err error) {
	if s.warningLimiter.AllowN(eventloop.ConvertLoopTime(s.config.Loop.Now()), 1) {
		s.config.Logger.Warn("refused to sign", "coordinator", coordinator, "session", context.SessionID, "error", err)
	}
}

// HandleMessage reports whether received is of a type that a signer consumes, and from a coordinator.
func (s *Signer) HandleMessage(from signature.PublicKey, received message.Message) bool {
	if s.runsByCoordinator[from] == nil {
		return false
	}
	switch received := received.(type) {
	case *message.NonceRequest:
		if err := s.joinRun(from, received); err != nil {
			s.logRefusal(from, &received.Context, err)
		}
	case *message.PartialRequest:
		if err := s.signPartial(from, received); err != nil { // Routine after a restart or a reconnection.
			s.config.Logger.Debug("refused a partial signature", "coordinator", from, "error", err)
		}
	default:
		return false
	}
	return true
}

// verifyRequest checks everything but the pin and the generation. The coordinator chooses that, which is safe: under
// commitments that the share does not match, frost.Session.SignPartial returns nothing.
func (s *Signer) verifyRequest(request *message.NonceRequest) (*signerRun, error) {
	grant, err := s.config.VerifyRequest(&request.Request, protocol.PurposeSign)
	if err != nil {
		return nil, err
	}
	authorization, genesis := &grant.Authorization, s.config.Authority.GetAuthority().Genesis
	session, err := protocol.NewSigningSession(&request.Context)
	switch {
	case err != nil:
		return nil, err
	case session.ClusterID != genesis.ClusterID || session.Threshold != int(genesis.Threshold):
		return nil, errors.New("the signing context has another cluster ID or threshold than the genesis")
	case session.AuthorizationDigest != authorization.ComputeDigest(genesis.ClusterID):
		return nil, errors.New("the signing context names another authorization")
	case !bytes.Equal(session.PublicKey, authorization.PublicKey):
		return nil, errors.New("the authorization is for another key")
	}
	if err := authorization.CheckSigningContext(request.Salt, &request.Context); err != nil {
		return nil, err
	}
	return &signerRun{SigningSession: session, id: request.RunID, grant: grant}, nil
}

func (s *Signer) joinRun(coordinator signature.PublicKey, request *message.NonceRequest) error {
	runs := s.runsByCoordinator[coordinator]
	if run, isJoined := runs.Peek(request.RunID); isJoined {
		if run.share != nil {
			s.config.Sender.Send(coordinator, &message.NonceResponse{RunID: run.id, Nonce: run.publicNonce})
		}
		return nil
	}
	if runs.countByAuthorization[request.Context.AuthorizationDigest] == maxRunsPerAuthorization {
		return fmt.Errorf("the coordinator already has %d runs with this authorization", maxRunsPerAuthorization)
	}
	run, err := s.verifyRequest(request)
	if err != nil {
		return err
	}
	run.coordinator, run.timer = coordinator, s.config.Loop.Schedule(runTimeout, func() { runs.Remove(run.id) })
	runs.Add(run.id, run)
	runs.countByAuthorization[run.AuthorizationDigest]++
	s.config.FindShare(run.PublicKey, run.SessionID, func(share Share) {
		if current, _ := runs.Peek(run.id); current != run {
			return
		}
		if err := s.config.VerifyPin(run.grant, share.Pin); err != nil {
			s.logRefusal(coordinator, run.SigningContext, err)
			return
		}
		run.share = &share
		s.config.Sender.Send(coordinator, new(s.generateNonce(run)))
	})
	return nil
}

// generateNonce hashes the run into the randomness, so that a cloned machine does not use a nonce for two requests.
func (s *Signer) generateNonce(run *signerRun) message.NonceResponse {
	binding := protocol.ComputeDigest("nonce", run.coordinator[:], run.id[:], []byte{byte(run.attemptCount)},
		run.SessionID[:], run.AuthorizationDigest[:])
	var random [64]byte
	defer clear(random[:])
	if _, err := io.ReadFull(s.config.Random, random[:]); err != nil {
		panic(fmt.Errorf("read the randomness of a nonce: %w", err)) // Like crypto/rand.Read.
	}
	source := sha3.NewCSHAKE256(nil, binding[:])
	defer source.Reset()
	_, _ = source.Write(random[:]) // Never fails.
	run.secretNonce, run.publicNonce = frost.GenerateNonce(source, run.Group, run.share.Value)
	return message.NonceResponse{RunID: run.id, Nonce: run.publicNonce}
}

func (s *Signer) signPartial(coordinator signature.PublicKey, request *message.PartialRequest) error {
	run, isJoined := s.runsByCoordinator[coordinator].Peek(request.RunID)
	if !isJoined || run.share == nil {
		return fmt.Errorf("run %x is unknown", request.RunID)
	}
	faultLimit := int(s.config.Authority.GetAuthority().Genesis.CommitteeSize) - run.Threshold
	run.attemptCount++
	if run.attemptCount > faultLimit+1 {
		return fmt.Errorf("run %x exceeds the %d attempts that ROAST can need", run.id, faultLimit+1)
	}
	if err := cmp.Or(s.config.CheckBranch(), s.config.checkRevocation(run.grant)); err != nil {
		return err
	}
	attempt, err := run.DecodeAttempt(&request.Attempt, request.Hints)
	if err != nil {
		return err
	}
	value, err := attempt.SignPartial(int(run.share.Index), run.share.Value, run.secretNonce)
	if err != nil {
		return err
	}
	partial := protocol.PartialSignature{Value: [group.ScalarSize]byte(value)}
	digest := run.ComputePartialDigest(&request.Attempt, run.share.Index, partial.Value)
	partial.Signature = s.config.SigningKey.Sign(digest)
	if authorization := &run.grant.Authorization; !run.hasSigned {
		s.config.Logger.Info("signed", "public_key", wire.Hex(run.PublicKey), "request_id",
			wire.Hex(authorization.RequestID[:]), "spending_key", wire.Hex(authorization.Signature.Key), "pinned",
			run.share.Pin != protocol.Digest{})
	}
	run.hasSigned = true
	s.config.Sender.Send(coordinator, &message.PartialResponse{Partial: partial, Next: s.generateNonce(run)})
	return nil
}
