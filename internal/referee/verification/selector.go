package verification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// probeInterval separates the requests to a suspected replica. No session waits for them.
const probeInterval = time.Second

// replicaSelector chooses the other replicas that verify for this one.
type replicaSelector struct {
	*machine.Context
	states [protocol.RefereeCount]replicaState // By index in the genesis.
	// lastIndex is that of the replica that was chosen last.
	lastIndex int
}

type replicaState struct {
	pendingCount     int
	lastResponseTime time.Duration
	// isSuspected is set from a timeout, or a refusal of a valid draft, until the replica answers a probe in time.
	isSuspected bool
	// The latest probe was sent at probeTime, and needs a signature of probeDigest until probeDeadline.
	probeTime, probeDeadline time.Duration
	probeDigest              protocol.Digest
}

func (s *replicaSelector) isAvailable(replica int) bool {
	return replica != s.ReplicaIndex && s.IsConnected(s.Genesis.Referees[replica].Key)
}

func (s *replicaSelector) isReliable(replica int) bool {
	return s.isAvailable(replica) && !s.states[replica].isSuspected && !s.IsReplicaImpaired(replica)
}

// chooseReplica prefers an available candidate that is reliable, then the least loaded, then the next in turn.
func (s *replicaSelector) chooseReplica(isCandidate func(replica int) bool) (chosen int, found bool) {
	for offset := range protocol.RefereeCount {
		replica := (s.lastIndex + 1 + offset) % protocol.RefereeCount
		if !isCandidate(replica) || !s.isAvailable(replica) {
			continue
		}
		isBetter := s.isReliable(replica)
		if isBetter == s.isReliable(chosen) {
			isBetter = s.states[replica].pendingCount < s.states[chosen].pendingCount
		}
		if !found || isBetter {
			chosen, found = replica, true
		}
	}
	if found {
		s.lastIndex = chosen
	}
	return chosen, found
}

func (s *replicaSelector) checkSignature(replica int, digest protocol.Digest, response *message.KeyVerification) bool {
	return signature.Verify(s.GetView().GetAuthority().Referees[replica].Key, digest, response.Signature)
}

func (s *replicaSelector) suspectReplica(replica int) { s.states[replica].isSuspected = true }

// sendProbes repeats the request of a successful round to the suspected replicas.
func (s *replicaSelector) sendProbes(r *round) {
	for replica := range s.states {
		state, now := &s.states[replica], s.Now()
		if state.isSuspected && s.isAvailable(replica) && now >= state.probeTime+probeInterval {
			state.probeTime, state.probeDigest = now, r.signedDigest
			state.probeDeadline = now + max(2*r.delay.GetUpperBound(), minResponseTimeout)
			s.Send(s.Genesis.Referees[replica].Key, newRequest(r.Session, r.Draft, r.Inputs, nil))
		}
	}
}

func (s *replicaSelector) checkProbe(replica int, response *message.KeyVerification) {
	if state := &s.states[replica]; state.isSuspected && s.Now() < state.probeDeadline {
		state.isSuspected = !s.checkSignature(replica, state.probeDigest, response)
	}
}
