package simulation

import (
	"crypto"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/frost"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/referee/spending"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	enrollmentDelay = 2 * time.Second
	// signaturesPerKey is the number of signatures that follow each acknowledged key or reshare.
	signaturesPerKey = 2
)

func getSpendingKey(tenant string) crypto.Signer {
	return protocoltest.NewKey("spending-" + tenant).GetSigner()
}

// scheduleSignatures signs with an acknowledged key: within the second in which its reshare may start, and at the
// time of another request, which the faults prefer.
func (s *simulation) scheduleSignatures(key acknowledgedKey) {
	delays := [signaturesPerKey]time.Duration{s.drawDuration(time.Second), drawElement(s, s.requestTimes) - s.clock.Now()}
	for _, delay := range delays {
		signed := fmt.Append(nil, "message-", s.random.Uint64())
		s.pendingRequestCount++
		s.clock.Schedule(max(delay, 0), func() { s.attemptSignature(key, signed) })
	}
}

// isSigningPromised reports whether the clocks are right and a coordinator is honest.
func (s *simulation) isSigningPromised() bool {
	blocksAllCoordinators := func(g cheat.Group) bool {
		return (g.Behavior == cheat.Stall || g.Behavior == cheat.CheatSigning) && len(g.Nodes) == len(s.coordinators)
	}
	return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.wallClockOffset != 0 }) &&
		!slices.ContainsFunc(s.coalition.plan.Groups, blocksAllCoordinators)
}

// attemptSignature makes one call, and schedules the next unless that yields a signature.
func (s *simulation) attemptSignature(key acknowledgedKey, signed []byte) {
	isFinished := false
	finishAttempt := func(hasSignature bool) {
		switch {
		case isFinished:
		case hasSignature || !s.isSigningPromised():
			s.pendingRequestCount--
		default:
			s.clock.Schedule(s.drawDuration(maxRetryDelay), func() { s.attemptSignature(key, signed) })
		}
		isFinished = true
	}
	s.clock.Schedule(attemptTimeout, func() { finishAttempt(false) })
	if p := s.findLeader().process; p != nil {
		p.Schedule(0, func() { s.requestSignature(p, key, signed, finishAttempt) })
	}
}

// requestSignature enrolls the key's tenant instead, if the ledger of p lacks that.
func (s *simulation) requestSignature(p *process, key acknowledgedKey, signed []byte, done func(hasSignature bool)) {
	tenant, clusterID := key.owner.Tenant, s.genesis.ClusterID
	if !p.referee.IsLeading() {
		done(false)
		return
	}
	if protocoltest.Require(p.getView().GetEnrollment(tenant)).ID.Sequence == 0 {
		enroll := ledgertest.NewEnroll(p.getView(), tenant, protocoltest.NewKey(tenant).GetSigner(), getSpendingKey(tenant),
			nil)
		p.referee.SubmitTenantRecord(enroll, func(uint64, error) { done(false) })
		return
	}
	var requestID protocol.RequestID
	binary.BigEndian.PutUint64(requestID[:], s.random.Uint64())
	authorization := ledgertest.SignAuthorization(clusterID, getSpendingKey(tenant), protocol.Authorization{
		Purpose: protocol.PurposeSign, PublicKey: key.publicKey, RequestID: requestID,
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, signed),
		Expiry:        uint64(startTime.Add(s.clock.Now() + time.Minute).UnixMilli()),
	})
	s.signingHistory.requests[authorization.ComputeDigest(clusterID)] = &signingRequest{publicKey: key.publicKey,
		message: signed}
	body := protocoltest.Require(p.getView().PlanSpendingRequest(tenant, authorization))
	p.referee.SignMessage(&spending.SignRequest{Record: body, Message: signed, Done: func(result spending.Signature,
		err error) {
		s.logger.Debug("signature", "node", p.node.name, "vault", key.owner, "error", err)
		if err == nil {
			s.result.Signatures++
			s.reportViolation(checkSignature(key.publicKey, signed, result.Value))
		}
		done(err == nil)
	}})
}

func checkSignature(publicKey, signed, signature []byte) error {
	g := group.Ed25519Group
	if len(publicKey) == group.Secp256k1Group.GetPointSize() {
		g, publicKey = group.Secp256k1Group, publicKey[1:]
	}
	if !frost.VerifySignature(g, publicKey, signed, signature) {
		return fmt.Errorf("the referee returned an invalid signature of %q", signed)
	}
	return nil
}

// duplicateOperator starts a second process on a copy of an operator's disk. The two take its links from each other,
// and keep their memory.
func (s *simulation) duplicateOperator(_ *node, duration time.Duration) {
	n, end := drawElement(s, s.operators), s.clock.Now()+duration
	var otherProcess *process
	otherDisk := n.disk.cloneStores()
	var swapProcesses func()
	swapProcesses = func() {
		s.discardAccusations(n, true)
		n.process, n.disk, otherProcess, otherDisk = otherProcess, otherDisk, n.process, n.disk
		if s.startNode(n); n.process == nil {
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
