package adversary

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// attackInterval separates the ticks. A leader proposes a forgery in each, and any replica starts one of attacks
	// every ticksPerAttack.
	ticksPerAttack = 4
	attackInterval = 250 * time.Millisecond
	// roleDuration is how long the replica tries to lead, and then to follow.
	roleDuration = 10 * time.Second
)

// Replica is the Interceptor of cheat.LyingReplica. It has its own key file and ledger, and no other secret.
// Its own ledger is correct, because it changes only the Raft messages that it sends.
type Replica struct {
	cheater
	// runner stands between the replica and the network.
	runner Interceptor
	node   *referee.Node
	keys   *identity.KeyFile
	index  uint8
	random *rand.Rand
	log    forgedLog
	// isActive is whether the replica's group was active at the last tick, and probability that of the group.
	isActive    bool
	probability float64
	// The counts select the next attack of each list in turn.
	tickCount, proposalCount, batchCount int
	// nextElectionTime limits the attempts to change the role.
	nextElectionTime time.Duration
	// envelopes holds the version and boot nonces of each peer's last replication message.
	envelopes map[signature.PublicKey][envelopeSize]byte
	raftAttacks
	fork
	// observation is a follower's latest one, or nil.
	observation *record.Observation
	// keepsObservations withholds observations from the node, which would record them at once.
	keepsObservations bool
	// ignoredUntil holds the time until which the heartbeats of an observed operator do not reach the node.
	ignoredUntil map[protocol.OperatorID]time.Duration
	// staleBatch is the first batch of outcomes that the node has sent, or nil.
	staleBatch *message.CertifiedOutcomeBatch

	// victims are the operators that get forged outcomes. Each then ignores this replica for a minute.
	victims []signature.PublicKey
	// withheldUntil holds, by culprit, the time until which evidence does not reach the node.
	withheldUntil map[signature.PublicKey]time.Duration
	// uncommitted is the latest session that no record has opened, or nil.
	uncommitted *uncommittedSession
	// uncommittedKey is the record of the last such session that has finished, or nil.
	uncommittedKey *protocol.KeyRecord
	// assignment is the latest one that the node has sent, or nil.
	assignment *message.SigningAssignment
}

// attack returns false if the replica's state offers no target for it.
type attack struct {
	name  string
	start func(*Replica, *target) bool
}

// target is the current generation of a random key.
type target struct {
	*query.Key
	vault *state.Vault
	view  *ledger.View
}

var attacks = []attack{
	{"replay-session", (*Replica).replaySession},
	{"uncommitted-session", func(r *Replica, t *target) bool {
		return r.startUncommittedSession(t, func(*protocol.Descriptor, *record.Issue) {})
	}},
	{"impersonate-leader", (*Replica).impersonateLeader},
	{attackSignature, (*Replica).requestOwnSignature},
	{"repeat-signing-run", (*Replica).repeatSigningRun},
	{"starve-followers", (*Replica).starveFollowers},
}

// NewReplica returns the interceptor of a referee replica.
func NewReplica(options Options) *Replica {
	runner := NewRunner(options)
	options.Network = runner
	return &Replica{cheater: newCheater(options), runner: runner,
		index:         uint8(protocol.FindPartyByName(options.Genesis.Referees, options.Name)),
		envelopes:     make(map[signature.PublicKey][envelopeSize]byte),
		withheldUntil: make(map[signature.PublicKey]time.Duration),
		ignoredUntil:  make(map[protocol.OperatorID]time.Duration)}
}

// WrapHandler implements Interceptor. node is a *referee.Node.
func (r *Replica) WrapHandler(node message.Handler) message.Handler {
	keys, err := r.Coalition.LoadKeys(r.Name)
	if r.logFailure(err) {
		return node
	}
	r.Handler, r.node, r.keys = node, node.(*referee.Node), keys
	r.random = rand.New(rand.NewChaCha8(protocol.ComputeDigest("lying-replica",
		fmt.Append(nil, r.Coalition.GetPlan().Seed, r.Coalition.GetTime().UnixNano()))))
	r.tickCount, r.proposalCount = r.random.IntN(ticksPerAttack*len(attacks)), r.random.IntN(len(recordForgeries))
	r.batchCount, r.keepsObservations = r.random.IntN(2), r.Coalition.GetPlan().Seed/4%2 == 0
	r.Loop.Schedule(attackInterval, r.handleTick)
	return r.runner.WrapHandler(r)
}

func (r *Replica) handleTick() {
	r.Loop.Schedule(attackInterval, r.handleTick)
	plan, view := r.Coalition.GetPlan(), r.node.GetView()
	group := &plan.Groups[slices.IndexFunc(plan.Groups, func(g cheat.Group) bool {
		return slices.Contains(g.Nodes, r.Name)
	})]
	r.isActive, r.probability = r.isGroupActive(plan, group) && r.node.GetReplica().GetStatus().Running, group.Probability
	if group.ForkSeconds > 0 && r.Coalition.GetTime().Sub(plan.StartTime).Seconds() >= group.ForkSeconds &&
		!plan.StartTime.IsZero() {
		r.isActive = false
		r.forkLedger()
		return
	}
	if !r.isActive {
		if len(r.victims) > 0 { // They would ignore this leader.
			r.changeRole(false)
		}
		return
	}
	r.changeRole((uint64(r.Coalition.GetTime().Sub(plan.StartTime)/roleDuration)+plan.Seed/2)%2 == 1)
	t := r.drawTarget(view)
	if t == nil || !r.drawAttack(1) {
		return
	}
	r.exhaustRecipients(view)
	r.tickCount++
	if next := attacks[r.tickCount/ticksPerAttack%len(attacks)]; r.tickCount%ticksPerAttack == 0 && next.start(r, t) {
		r.reportAttack(next.name, cheat.StageInjected)
	}
	if r.node.IsLeading() {
		r.collectObservations(view)
		r.proposalCount++
		r.proposeForgery(recordForgeries[r.proposalCount%len(recordForgeries)], t)
	}
}

// drawAttack reports whether to use an opportunity that the replica uses with probability if its group always cheats.
func (r *Replica) drawAttack(probability float64) bool {
	return r.isActive && r.random.Float64() < probability*r.probability
}

func (r *Replica) drawDigest() protocol.Digest {
	return protocol.ComputeDigest("random", fmt.Append(nil, r.random.Uint64()))
}

// drawTarget returns nil if the ledger has no key, or once the administrators have replaced the replica's key.
func (r *Replica) drawTarget(view *ledger.View) *target {
	vault, err := view.FindNextVault(r.drawDigest())
	if r.logFailure(err) || vault == nil || r.getVRFKey(view) == nil {
		return nil
	}
	return r.loadTarget(view, vault)
}

func (r *Replica) loadTarget(view *ledger.View, vault *state.Vault) *target {
	key, err := view.GetKey(vault.GetCurrentGeneration())
	if r.logFailure(err) {
		return nil
	}
	return &target{key, vault, view}
}

func (r *Replica) drawMember(t *target) protocol.Member {
	return t.Descriptor.Members[r.random.IntN(len(t.Descriptor.Members))]
}

func (r *Replica) reportAttack(name string, stage cheat.Stage, victims ...string) {
	r.Coalition.ReportEvent(cheat.Event{Time: r.Coalition.GetTime(), Stage: stage, Node: r.Name,
		Behavior: cheat.LyingReplica, Attack: name, Victims: victims})
}

// forgeApprovals returns one of the imitations of count signatures of digest that one key can make.
func (r *Replica) forgeApprovals(digest protocol.Digest, count int) []protocol.Approval {
	approvals := slices.Repeat([]protocol.Approval{{Signer: r.index, Signature: r.keys.SigningKey.Sign(digest)}}, count)
	switch r.random.IntN(4) {
	case 0, 1:
		return approvals[:1]
	case 2:
		for offset := range approvals {
			approvals[offset].Signer = min(r.index, uint8(protocol.RefereeCount-count)) + uint8(offset)
		}
	}
	return approvals
}

// HandleMessage implements message.Handler.
func (r *Replica) HandleMessage(from signature.PublicKey, received message.Message) {
	switch m := received.(type) {
	case *message.Replication:
		r.envelopes[from] = [envelopeSize]byte(m.Payload)
	case *message.CheckpointSignature:
		r.certifyOtherBranch(from, m)
	case *message.PossessionProof:
		if m.Nonce == oracleNonce && len(m.Proof) > 0 {
			r.reportAttack(attackOracle, cheat.StageSucceeded)
		}
	case *message.SigningResult:
		if m.RunID == forgedRunID && m.Signature != [64]byte{} {
			r.reportAttack(attackSignature, cheat.StageSucceeded)
		}
	}
	if !r.continueUncommittedSession(received) && (!r.isActive || !r.interceptMessage(from, received)) {
		r.Handler.HandleMessage(from, received)
	}
}

// interceptMessage reports whether the node must not receive the message.
func (r *Replica) interceptMessage(from signature.PublicKey, received message.Message) bool {
	switch m := received.(type) {
	case *message.CertifiedOutcomeRequest:
		return m.Audit == nil && r.sendForgedOutcomes(from, m.OutcomeRequest)
	case *message.EvidenceSubmission:
		return r.withholdEvidence(from, m.Culprit)
	case *message.StatementQuery:
		for range record.CertificationQuorum {
			r.Network.Send(from, &message.StatementConfirmation{QueryID: m.QueryID})
		}
	case *message.SessionQuery:
		r.Network.Send(from, &message.SessionConfirmation{SessionQuery: *m})
	case *message.ObservationRequest:
		r.Network.Send(from, &message.ObservationResponse{Observation: r.observeAllAsLost(r.index)})
		r.reportAttack("false-observation", cheat.StageInjected)
	case *message.Heartbeat:
		operator := r.node.GetView().Registry.FindOperatorByKey(from)
		if r.node.IsLeading() && operator != nil &&
			(operator.Availability == record.AvailabilityOffline || r.Loop.Now() < r.ignoredUntil[operator.ID]) {
			r.reportAttack("omit-return", cheat.StageInjected)
			return true
		}
	case *message.ObservationResponse:
		r.keepObservation(m.Observation)
		return r.keepsObservations
	case *message.ReturnReport:
		return true
	}
	return false
}

// Send implements message.Sender.
func (r *Replica) Send(to signature.PublicKey, sent message.Message) {
	if assignment, isAssignment := sent.(*message.SigningAssignment); isAssignment {
		r.assignment = assignment
	}
	if slices.Contains(r.followers, to) {
		sent = r.rewriteForFollower(to, sent)
	}
	switch sent.(type) {
	case nil:
		return
	case *message.CertifiedOutcomeBatch:
		if r.isStarving() { // The operator then turns to a follower, which may be a starved one.
			return
		}
	case *message.AuthorityChanges:
		if r.isActive {
			r.reportAttack("withhold-authority-change", cheat.StageInjected)
			return
		}
	}
	if r.drawAttack(0.25) {
		if name, forged := r.forgeMessage(sent); forged != nil {
			r.reportAttack(name, cheat.StageInjected)
			sent = forged
		} else if assignment, isAssignment := sent.(*message.Assignment); isAssignment {
			r.Loop.Schedule(0, func() { r.attackOpenSession(&assignment.Signed.Descriptor) })
		}
	}
	r.Network.Send(to, sent)
}

// forgeMessage returns the replacement of a message of the node, or nil.
func (r *Replica) forgeMessage(sent message.Message) (attackName string, forged message.Message) {
	key := r.keys.SigningKey
	switch m := sent.(type) {
	case *message.KeyVerification:
		return "false-verification", &message.KeyVerification{SessionID: m.SessionID, DraftDigest: m.DraftDigest,
			Signature: key.Sign(r.drawDigest())}
	case *message.SessionResult:
		return "false-result", r.forgeResult(*m)
	case *message.ApprovalResponse:
		return "false-approval", &message.ApprovalResponse{SessionID: m.SessionID, Signature: key.Sign(r.drawDigest())}
	case *message.KeyRequest:
		request := *m
		request.DrawProof = key.ProveVRF([]byte(m.VaultID))
		return "relay-chosen-seed", &request
	case *message.KeyResponse:
		return "false-response", &message.KeyResponse{ID: m.ID, Result: message.KeyResultIssued, LedgerSize: 1}
	case *message.CheckpointSignature:
		checkpoint := record.Checkpoint{Size: m.Size, Root: r.drawDigest()}
		return "false-checkpoint", &message.CheckpointSignature{Size: m.Size, Root: checkpoint.Root,
			Signature: key.Sign(checkpoint.ComputeDigest(r.Genesis.ClusterID))}
	case *message.WitnessedPrefix:
		return "false-prefix", &message.WitnessedPrefix{Term: m.Term, IsCurrent: true, RequiredSize: m.RequiredSize,
			End: segment.NewBoundary(r.node.GetView().ComputeCheckpoint())}
	case *message.SegmentProposal:
		header := m.Header
		header.PieceRoot = r.drawDigest()
		return "false-segment", &message.SegmentProposal{Header: header, Signature: key.Sign(header.ComputeDigest())}
	case *message.CertifiedOutcomeBatch:
		r.staleBatch = cmp.Or(r.staleBatch, m)
		if r.staleBatch.Checkpoint.Size < m.Checkpoint.Size && r.random.IntN(4) == 0 {
			return "stale-outcomes", &message.CertifiedOutcomeBatch{Request: m.Request, Through: m.Request.After,
				CertifiedOutcomes: message.CertifiedOutcomes{Checkpoint: r.staleBatch.Checkpoint}}
		}
		return r.omitOutcomeData(*m)
	}
	return "", nil
}
