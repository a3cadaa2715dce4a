package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// scheduleSignatures signs with an acknowledged key: within the second in which its reshare may start, and at the
// time of another request, which the faults prefer.
func (s *simulation) scheduleSignatures(key acknowledgedKey) {
	for _, delay := range []time.Duration{s.drawDuration(time.Second), drawElement(s, s.requestTimes) - s.clock.Now()} {
		s.pendingRequestCount++
		s.clock.Schedule(max(delay, 0), func() {
			s.pendingRequestCount--
			s.startSignature(key.owner)
		})
	}
}

func (s *simulation) areClocksCorrect() bool {
	return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.wallClockOffset != 0 })
}

// isSigningPromised reports whether the clocks are right and a coordinator is honest at the end of the run.
func (s *simulation) isSigningPromised() bool {
	blocksAllCoordinators := func(g cheat.Group) bool {
		return (g.Behavior == cheat.Stall || g.Behavior == cheat.CheatSigning) && len(g.Nodes) == len(s.coordinators) &&
			g.EndSeconds == 0
	}
	return s.areClocksCorrect() && !slices.ContainsFunc(s.coalition.plan.Groups, blocksAllCoordinators)
}

// startSignature repeats a request until it yields a signature or the vault is closed. It enrolls the tenant first.
func (s *simulation) startSignature(owner log.Owner) {
	t := s.findTenant(owner.Tenant)
	s.repeatAttempt(fmt.Sprint("sign with ", owner), func(finish func(error)) {
		done := func(err error) {
			if !s.isSigningPromised() || getVaultState(s.history.view, owner) == state.VaultClosed ||
				s.isKeyLost(owner) {
				err = nil
			}
			finish(err)
		}
		s.clock.Schedule(attemptTimeout-time.Millisecond, func() { done(errors.New("no response")) })
		s.callLeader(done, func(leader *process) {
			enrollment := getEnrollment(leader.getView(), t)
			key := t.findSpendingKey(enrollment.Active)
			if key != nil && !leader.getView().Registry.IsSuspended(enrollment) {
				s.requestSignature(leader, owner, key, done)
				return
			}
			if enrollment.Pending == nil && s.drawBool(0.2) {
				s.enrollAndCancelFor(t)
			} else if enrollment.Pending == nil {
				t.startChange(func(done func()) { s.enrollSpendingKey(t, true, done) })
			}
			done(fmt.Errorf("%s has no usable spending key", t.name))
		})
	}, nil)
}

// authorizeRequest returns the request to sign the message signed with publicKey or, if signed is nil, to export that.
func (s *simulation) authorizeRequest(
	view *ledger.View, tenant string, key *spendingKey, publicKey, signed []byte,
) *record.SpendingRequest {
	authorization := protocol.Authorization{Purpose: protocol.PurposeExport, PublicKey: publicKey,
		Expiry: uint64(s.coalition.GetTime().Add(time.Minute).UnixMilli())}
	binary.BigEndian.PutUint64(authorization.RequestID[:], s.random.Uint64())
	if signed != nil {
		authorization.Purpose = protocoltest.Require(view.FindVaultByPublicKey(publicKey)).Scheme.GetSigningPurpose()
		authorization.MessageDigest = protocol.ComputeMessageDigest(protocol.Digest{}, signed)
	}
	authorization = ledgertest.SignAuthorization(s.genesis.ClusterID, key, authorization)
	s.signingHistory.requests[authorization.ComputeDigest(s.genesis.ClusterID)] = &signingRequest{publicKey: publicKey,
		purpose: authorization.Purpose, message: signed, tenant: tenant, isRevoked: key.isRevoked}
	return protocoltest.Require(view.PlanSpendingRequest(tenant, authorization))
}

// requestSignature authorizes a new message with key, and verifies the signature.
func (s *simulation) requestSignature(leader *process, owner log.Owner, key *spendingKey, done func(error)) {
	publicKey, err := readPublicKey(leader.getView(), owner, 0)
	if err != nil {
		done(err)
		return
	}
	signed := fmt.Appendf(nil, "message-%024d", s.random.Uint64()) // It has the size of an ECDSA digest.
	body := s.authorizeRequest(leader.getView(), owner.Tenant, key, publicKey, signed)
	leader.referee.SignMessage(&signingservice.SignRequest{Record: body, Message: signed, Done: func(
		result signingservice.Signature,
		err error) {
		s.logger.Debug("signature", "vault", owner, "error", err)
		if err == nil {
			s.result.Signatures++
			s.recordOutput(outputSignature, leader.node, leader.getView(), result.Record.Index+1)
			s.reportViolation(s.checkSignature(&body.Authorization, signed, result))
		}
		done(err)
	}})
}

func (s *simulation) checkSignature(
	authorization *protocol.Authorization, signed []byte, result signingservice.Signature,
) error {
	g, publicKey := group.Ed25519Group, authorization.PublicKey
	if authorization.Purpose == protocol.PurposeSignECDSA {
		s.result.ECDSASignatures++
		return dkls.VerifySignature(publicKey, [32]byte(signed),
			dkls.Signature{Value: [64]byte(result.Value), RecoveryID: result.RecoveryID})
	}
	if len(publicKey) == group.Secp256k1Group.GetPointSize() {
		g, publicKey = group.Secp256k1Group, publicKey[1:]
	}
	if !frost.VerifySignature(g, publicKey, signed, result.Value) {
		return fmt.Errorf("the referee returned an invalid signature of %q", signed)
	}
	return nil
}

// duplicateOperator starts a second process on a copy of an operator's disk. The two take its links from each other,
// and keep their memory.
func (s *simulation) duplicateOperator(_ *node, duration time.Duration) {
	n, end := drawElement(s, s.operators), s.clock.Now()+duration
	if !s.mayRollBackWitness(n) { // Each process lacks the pieces that the other has stored.
		return
	}
	var otherProcess *process
	otherDisk := n.disk.cloneStores()
	var swapProcesses func()
	swapProcesses = func() {
		s.discardAccusations(n, true)
		n.markImpaired(s.clock.Now())
		s.replacedDiskCount++
		n.process, n.disk, otherProcess, otherDisk = otherProcess, otherDisk, n.process, n.disk
		s.startNode(n)
		if n.process == nil {
			return
		}
		current := n.process
		s.clock.Schedule(0, current.runDueTimers)
		s.clock.Schedule(min(s.drawDuration(time.Second), end-s.clock.Now()), func() {
			if n.process == current && s.clock.Now() < end {
				swapProcesses()
			} else if n.process == current {
				s.restartNode(n, 0) // Reads what the other process added to the key file.
			}
		})
	}
	if n.process != nil {
		swapProcesses()
	}
}
