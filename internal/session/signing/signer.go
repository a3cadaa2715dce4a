// Package signing is the holders' and the coordinators' part in a threshold signature. Signer and Coordinator authorize
// and route the runs of both schemes. A Schnorr run is ROAST (Ruffing, Ronge, Jin, Schneider-Bensch and Schröder, 2022)
// over package frost, and an ECDSA run is a series of attempts of package dkls. The package is deterministic and keeps
// no durable state.
package signing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// runTimeout is the time after which holders and coordinators discard a Schnorr run. In an ECDSA run, it limits a
	// round without progress.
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
	// FindCommittee calls done inside the loop, with the members' signing keys if a certified record of the session has
	// issued the commitments, and otherwise with nil.
	FindCommittee func(session *protocol.SigningSession, done func([]signature.PublicKey))
	// IsEjected reports whether the operator knows of a verdict against a signing key.
	IsEjected func(signature.PublicKey) bool
	// IsOperator reports whether the genesis or a known admission has a signing key.
	IsOperator func(signature.PublicKey) bool
	// StoreAccusation keeps evidence against culprit for Signer.RestoreAccusation, or deletes it if submission is nil.
	StoreAccusation func(culprit signature.PublicKey, submission message.SignerAccusation)
	// IsBusy, if set, reports whether the machine lacks idle processor time for setups that no signature needs yet.
	IsBusy func() bool
	// OnECDSARun, if set, is called inside the loop when the holder starts an authorized ECDSA run.
	OnECDSARun func()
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
	accuser           *accuser
	workMeter         *fairshare.Meter

	// The remaining fields serve ECDSA.
	setups    *dkls.SetupCache
	exchanger *setupExchanger
}

type coordinatorRuns struct {
	*simplelru.LRU[message.RunID, *signerRun]
	countByAuthorization map[protocol.Digest]int
	// startedJoins lists the ECDSA joins that are in an attempt, oldest first.
	startedJoins []*ecdsaJoin
	// relayedEvidenceCount counts the coordinator's evidence that awaits its verification.
	relayedEvidenceCount int
}

// schemeSigner is a holder's part in the protocol of one authorized run.
type schemeSigner interface {
	// handleMessage takes the message.JoinRequest, its repetitions and every later message of the run.
	handleMessage(message.RunMessage) error
	eraseSecrets()
}

// signerRun is an authorized run.
type signerRun struct {
	*Signer
	*protocol.SigningSession
	id          message.RunID
	coordinator signature.PublicKey
	grant       *protocol.Grant
	timer       eventloop.Timer
	hasSigned   bool

	// The remaining fields are set once the share is found, if its pin admits the grant.
	share  Share
	scheme schemeSigner
}

// NewSigner returns a signer without runs.
func NewSigner(config SignerConfig) *Signer {
	genesis := config.Authority.GetAuthority().Genesis
	s := &Signer{config: config, runsByCoordinator: make(map[signature.PublicKey]*coordinatorRuns),
		warningLimiter: rate.NewLimiter(warningsPerSecond, warningBurst), setups: dkls.NewSetupCache(config.SigningKey),
		accuser:   newAccuser(genesis, config.Loop, config.Sender, config.Logger),
		workMeter: fairshare.NewMeter(ecdsaWorkLimits)}
	s.accuser.isEjected, s.accuser.storeAccusation = config.IsEjected, config.StoreAccusation
	s.exchanger = newSetupExchanger(s)
	for _, coordinator := range genesis.Coordinators {
		runs := &coordinatorRuns{countByAuthorization: make(map[protocol.Digest]int)}
		runs.LRU, _ = simplelru.NewLRU(maxRunCount, runs.discardRun) // NewLRU fails only for a size below 1.
		s.runsByCoordinator[coordinator.Key] = runs
	}
	return s
}

func (r *coordinatorRuns) discardRun(_ message.RunID, run *signerRun) {
	run.timer.Stop()
	if run.scheme != nil {
		run.scheme.eraseSecrets()
	}
	r.countByAuthorization[run.AuthorizationDigest]--
	if r.countByAuthorization[run.AuthorizationDigest] == 0 {
		delete(r.countByAuthorization, run.AuthorizationDigest)
	}
}

// DiscardRuns ends every run, and erases its secrets. An ECDSA answer that is being computed is not sent.
func (s *Signer) DiscardRuns() {
	for _, coordinator := range s.config.Authority.GetAuthority().Genesis.Coordinators {
		for runs := s.runsByCoordinator[coordinator.Key]; runs != nil && runs.Len() > 0; {
			runs.RemoveOldest()
		}
	}
}

func (s *Signer) logRefusal(coordinator signature.PublicKey, context *protocol.SigningContext, err error) {
	if s.warningLimiter.AllowN(eventloop.ConvertLoopTime(s.config.Loop.Now()), 1) {
		s.config.Logger.Warn("refused to sign", "coordinator", coordinator, "session", context.SessionID, "error", err)
	}
}

// logIgnoredMessage logs what is routine after a restart or a reconnection.
func (s *Signer) logIgnoredMessage(coordinator signature.PublicKey, err error) {
	s.config.Logger.Debug("ignored a signing message", "coordinator", coordinator, "error", err)
}

// HandleMessage reports whether received is of a type that a signer consumes, and from a coordinator.
func (s *Signer) HandleMessage(from signature.PublicKey, received message.Message) bool {
	if s.runsByCoordinator[from] == nil {
		return false
	}
	switch received := received.(type) {
	case message.JoinRequest:
		if err := s.joinRun(from, received); err != nil {
			s.logRefusal(from, &received.GetSigningRequest().Context, err)
		}
	case message.RunMessage:
		if err := s.continueRun(from, received); err != nil {
			s.logIgnoredMessage(from, err)
		}
	case *message.SigningQuery:
		s.config.Sender.Send(from, &message.SigningReceipt{SigningQuery: *received})
	case *message.SetupExchange:
		s.exchanger.handleExchange(from, received)
	case message.SignerAccusation:
		s.handleRelayedEvidence(from, received)
	default:
		return false
	}
	return true
}

// verifyRequest checks everything but the pin and the generation. The coordinator chooses that, which is safe: neither
// scheme answers under commitments that the share does not match.
func (s *Signer) verifyRequest(request *message.NonceRequest, scheme protocol.Scheme) (*signerRun, error) {
	grant, err := s.config.VerifyRequest(&request.Request, scheme.GetSigningPurpose())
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
	return &signerRun{Signer: s, SigningSession: session, id: request.RunID, grant: grant}, nil
}

func (s *Signer) joinRun(coordinator signature.PublicKey, join message.JoinRequest) error {
	runs, request := s.runsByCoordinator[coordinator], join.GetSigningRequest()
	if run, isJoined := runs.Peek(request.RunID); isJoined {
		if run.scheme == nil {
			return nil
		}
		return run.scheme.handleMessage(join)
	}
	if runs.countByAuthorization[request.Context.AuthorizationDigest] == maxRunsPerAuthorization {
		return fmt.Errorf("the coordinator already has %d runs with this authorization", maxRunsPerAuthorization)
	}
	run, err := s.verifyRequest(request, join.GetScheme())
	if err != nil {
		return err
	}
	run.coordinator = coordinator
	run.restartTimer(runTimeout)
	runs.Add(run.id, run)
	runs.countByAuthorization[run.AuthorizationDigest]++
	s.config.FindShare(run.PublicKey, run.SessionID, func(share Share) {
		if !run.isCurrent() {
			return
		}
		if err := run.startScheme(join, share); err != nil {
			s.logRefusal(coordinator, run.SigningContext, err)
		}
	})
	return nil
}

// startScheme lets the run use share, if its pin admits the grant. The pin's domain is the key's scheme.
func (r *signerRun) startScheme(join message.JoinRequest, share Share) error {
	if err := r.config.VerifyPin(r.grant, share.Pin); err != nil {
		return err
	}
	r.share = share
	if join.GetScheme() == protocol.SchemeECDSA {
		r.scheme = &ecdsaSigner{signerRun: r}
		if r.config.OnECDSARun != nil {
			r.config.OnECDSARun()
		}
	} else {
		r.scheme = &frostSigner{signerRun: r}
	}
	return r.scheme.handleMessage(join)
}

func (s *Signer) continueRun(coordinator signature.PublicKey, received message.RunMessage) error {
	run, isJoined := s.runsByCoordinator[coordinator].Peek(received.GetRunID())
	if !isJoined || run.scheme == nil {
		return fmt.Errorf("run %x is unknown", received.GetRunID())
	}
	return run.scheme.handleMessage(received)
}

// readRandom fills destination. Like crypto/rand.Read, it panics if the source fails.
func (s *Signer) readRandom(destination []byte) {
	if _, err := io.ReadFull(s.config.Random, destination); err != nil {
		panic(fmt.Errorf("read the randomness of a signature: %w", err))
	}
}

func (r *signerRun) restartTimer(timeout time.Duration) {
	eventloop.StopTimer(r.timer)
	r.timer = r.config.Loop.Schedule(timeout, func() { r.runsByCoordinator[r.coordinator].Remove(r.id) })
}

// isCurrent reports whether the run has not been discarded.
func (r *signerRun) isCurrent() bool {
	current, _ := r.runsByCoordinator[r.coordinator].Peek(r.id)
	return current == r
}

func (r *signerRun) sendToCoordinator(m message.Message) { r.config.Sender.Send(r.coordinator, m) }

// recheckGrant repeats the checks whose result can have changed. It precedes each partial signature.
func (r *signerRun) recheckGrant() error {
	return cmp.Or(r.config.CheckBranch(), r.config.checkRevocation(r.grant))
}

// logSignature logs the first partial signature of the run.
func (r *signerRun) logSignature() {
	if authorization := &r.grant.Authorization; !r.hasSigned {
		r.config.Logger.Info("signed", "public_key", wire.Hex(r.PublicKey), "request_id",
			wire.Hex(authorization.RequestID[:]), "spending_key", wire.Hex(authorization.Signature.Key), "pinned",
			r.share.Pin != protocol.Digest{})
	}
	r.hasSigned = true
}
