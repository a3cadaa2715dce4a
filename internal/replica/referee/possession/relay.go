package possession

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// relayDelay is the age of a foreground check at which the followers challenge the members that have not responded.
	relayDelay = 500 * time.Millisecond
	// maxRelayCount limits the challenges that a follower remembers. A further one evicts the oldest.
	maxRelayCount = 1024
)

// requestRelays runs on the leader. It omits the members that the leader reaches, whose queues a relay would lengthen.
func (p *checker) requestRelays(check *possessionCheck) {
	silent := check.awaited &^ p.listBusyMembers(check)
	if silent == 0 {
		return
	}
	request := &message.RelayedChallenge{Nonce: check.challenge.Nonce, VaultHash: check.session.VaultHash,
		Members: silent}
	for index, replica := range p.Genesis.Referees {
		if index != p.ReplicaIndex {
			check.relayed[index] = silent
			p.Send(replica.Key, request)
		}
	}
}

// handleRelayedProof ignores an invalid proof, because the follower may have forged it.
func (p *checker) handleRelayedProof(from machine.Peer, relayed *message.RelayedProof) {
	check, member := p.findCheck(relayed.Proof.Nonce), relayed.Member
	if check == nil || member == 0 || !(check.relayed[from.Index] & check.awaited).Contains(member) {
		return
	}
	check.relayed[from.Index].Remove(member)
	p.verifyProof(check, member, &relayed.Proof, func(isValid bool) {
		if isValid && check.awaited.Contains(member) {
			check.removeAwaited(member)
			check.addProof(member, &relayed.Proof)
		}
	})
}

// challengeRelay passes the leader's challenges to members, and their responses back. It draws no conclusion from them.
type challengeRelay struct {
	*checker
	relaysByNonce *simplelru.LRU[protocol.Digest, *pendingRelay]
}

type pendingRelay struct {
	leader signature.PublicKey
	// awaited holds the index of each challenged member that has not responded.
	awaited map[protocol.OperatorID]protocol.Index
}

func startChallengeRelay(observer *checker) {
	r := &challengeRelay{checker: observer}
	r.relaysByNonce, _ = simplelru.NewLRU[protocol.Digest, *pendingRelay](maxRelayCount, nil) // The size is positive.
	machine.HandleMessage(r, machine.RoleReplica, r.relayChallenge)
	machine.HandleMessage(r, machine.RoleOperator, r.relayProof)
}

func (r *challengeRelay) relayChallenge(from machine.Peer, request *message.RelayedChallenge) {
	// With the nonce of this follower's own check, a member's proof for another key would count as its failure.
	if !r.IsLeader(from.Index) || r.findCheck(request.Nonce) != nil {
		return
	}
	vault, err := r.GetView().GetVault(request.VaultHash)
	if err != nil || !vault.IsIssued() {
		return // The other followers relay it too.
	}
	check, err := loadCheck(r.GetView(), vault.GetCurrentGeneration())
	if err != nil {
		r.onReadError(err)
		return
	}
	check.challenge.Nonce = request.Nonce
	pending := &pendingRelay{leader: from.Key, awaited: make(map[protocol.OperatorID]protocol.Index)}
	r.relaysByNonce.Add(request.Nonce, pending)
	for sliceIndex, member := range check.session.Members {
		index, operator := protocol.Index(sliceIndex+1), r.GetView().GetRegistry().FindOperator(member.Operator)
		if operator != nil && request.Members.Contains(index) {
			pending.awaited[operator.ID] = index
			r.Send(operator.SigningKey, check.challenge)
		}
	}
}

func (r *challengeRelay) relayProof(from machine.Peer, proof *message.PossessionProof) {
	if pending, found := r.relaysByNonce.Peek(proof.Nonce); found && pending.awaited[from.Operator.ID] != 0 {
		r.Send(pending.leader, &message.RelayedProof{Member: pending.awaited[from.Operator.ID], Proof: *proof})
		delete(pending.awaited, from.Operator.ID)
	}
}
