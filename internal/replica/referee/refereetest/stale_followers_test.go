package refereetest

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// compromisedLeader changes only messages that the leader sends or receives.
type compromisedLeader struct {
	*Cluster
	// staleIndices holds the applied Raft index of each follower that receives no further entry.
	staleIndices map[signature.PublicKey]uint64
	// observations holds each follower's latest signed observation.
	observations map[uint8]record.Observation
}

func compromiseLeader(c *Cluster) *compromisedLeader {
	l := &compromisedLeader{c, make(map[signature.PublicKey]uint64), make(map[uint8]record.Observation)}
	c.Intercept = l.interceptMessage
	return l
}

func (l *compromisedLeader) withholdEntries(followers ...*referee.Node) {
	clear(l.staleIndices)
	l.Loop.Advance(2 * time.Second)
	for _, follower := range followers {
		l.staleIndices[follower.GetIdentityKey()] = follower.GetReplica().GetStatus().AppliedIndex
	}
}

func (l *compromisedLeader) interceptMessage(m *Message) {
	l.Sent = nil
	leader := l.Leader.GetIdentityKey()
	switch content := m.Content.(type) {
	case *message.Replication:
		if staleIndex, isStale := l.staleIndices[m.To]; isStale && m.From == leader {
			content.Payload = rewriteRaftMessage(content.Payload, staleIndex)
			m.IsDropped = content.Payload == nil
		}
	case *message.CertifiedOutcomeBatch:
		m.IsDropped = m.From == leader
	case *message.ObservationResponse:
		l.observations[content.Signer], m.IsDropped = content.Observation, true
	}
}

// rewriteRaftMessage returns nil for a MsgApp, and sets the index of a MsgReadIndexResp to staleIndex.
func rewriteRaftMessage(payload []byte, staleIndex uint64) []byte {
	const kindOffset, raftKind = 17, 1
	if payload[kindOffset] != raftKind {
		return payload
	}
	switch raftpb.MessageType(payload[kindOffset+1]) {
	case raftpb.MsgApp:
		return nil
	case raftpb.MsgReadIndexResp:
		skipInteger := func(offset int) int {
			_, size := binary.Uvarint(payload[offset:])
			return offset + size
		}
		indexOffset := skipInteger(skipInteger(kindOffset + 2)) // After the term and the entry's term.
		return slices.Concat(binary.AppendUvarint(slices.Clone(payload[:indexOffset]), staleIndex),
			payload[skipInteger(indexOffset):])
	default:
		return payload
	}
}

// collectAbsences asks followers to observe availability for suspects, until they agree on all or timeout has passed.
// It returns a record for those on which they agree, or nil.
func (l *compromisedLeader) collectAbsences(
	followers []*referee.Node, suspects []protocol.OperatorID, availability record.Availability, timeout time.Duration,
) (collected *record.SetObservedAvailability) {
	request := new(message.ObservationRequest)
	for _, id := range suspects {
		request.Absences = append(request.Absences, record.Transition{Operator: id, Availability: availability})
	}
	clear(l.observations)
	for deadline := l.Loop.Now() + timeout; l.Loop.Now() < deadline; {
		for _, follower := range followers {
			l.SendMessage(l.Leader.GetIdentityKey(), follower.GetIdentityKey(), request)
		}
		l.Loop.Advance(500 * time.Millisecond)
		view, signer := l.Leader.GetView(), slices.Index(l.Replicas, l.Leader)
		own := record.Observation{Signer: uint8(signer), LedgerSize: view.Size, Absences: request.Absences}
		own.Signature = l.KeyFiles[l.Genesis.Referees[signer].Name].SigningKey.Sign(own.ComputeDigest(l.Genesis.ClusterID))
		l.observations[own.Signer] = own
		candidate := new(record.SetObservedAvailability)
		for _, signer := range slices.Sorted(maps.Keys(l.observations)) {
			candidate.Observations = append(candidate.Observations, l.observations[signer])
		}
		tally := view.TallyObservations(candidate.Observations)
		candidate.Transitions = slices.DeleteFunc(slices.Clone(request.Absences), func(absence record.Transition) bool {
			return tally.GetConfirmed(absence.Operator) < availability
		})
		if len(candidate.Transitions) > 0 && (collected == nil || len(candidate.Transitions) > len(collected.Transitions)) {
			collected = candidate
			if len(collected.Transitions) == len(suspects) {
				break
			}
		}
	}
	return collected
}

// proposeRecord bypasses the leader's own checks.
func (l *compromisedLeader) proposeRecord(body record.Body, owner *log.Owner) {
	command := state.NewCommand(l.ReadWallClock(), body)
	command.Owner = owner
	l.RequireSuccess(l.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
}

// proposeOpen proposes the next session of a vault.
func (l *compromisedLeader) proposeOpen(vaultID string) {
	view, owner := l.Leader.GetView(), l.GetOwner(vaultID)
	open := protocoltest.Require(view.GetVault(protocoltest.Require(view.ComputeVaultHash(owner)))).PlanOpen(
		protocol.KeyType{Curve: group.Ed25519})
	open.ProveDraw(l.Genesis.ClusterID, l.KeyFiles[l.Genesis.Referees[0].Name].DeriveVRFKey())
	l.proposeRecord(open, &owner)
}

// Every operator runs, holds its shares and reaches every replica throughout. LostAfter is short only to keep the test
// fast: the leader can withhold entries for any duration.
func TestStarvedFollowersObserveNoAbsence(t *testing.T) {
	c := StartCluster(t, Options{OperatorCount: 12, Settings: machine.Settings{LostAfter: 5 * time.Second}})
	c.CreateKeys(c.Leader, 3)
	l, starved := compromiseLeader(c), c.Followers[:2]
	l.withholdEntries(starved...)
	c.CreateKeys(c.Leader, 1)
	suspects := make([]protocol.OperatorID, len(c.Operators))
	for id := range suspects {
		suspects[id] = protocol.OperatorID(id)
	}
	if l.collectAbsences(starved, suspects, record.AvailabilityLost, time.Minute) != nil || len(l.observations) > 1 {
		t.Fatalf("the observations are %+v, expected only the leader's", l.observations)
	}
}

func TestFollowerSignsAnObservationOnlyAfterItHasCaughtUp(t *testing.T) {
	c := StartCluster(t, Options{OperatorCount: 5})
	l, starved := compromiseLeader(c), c.Followers[:2]
	l.withholdEntries(starved...)
	c.CreateKeys(c.Leader, 1)
	c.Intercept = func(m *Message) {
		l.interceptMessage(m)
		m.IsDropped = m.IsDropped || m.From == c.Genesis.Operators[0].SigningKey && m.To != c.Leader.GetIdentityKey()
	}
	if l.collectAbsences(starved, []protocol.OperatorID{0}, record.AvailabilityOffline, 3*time.Second) != nil {
		t.Fatal("followers with a stale ledger signed an observation")
	}
	l.withholdEntries()
	if l.collectAbsences(starved, []protocol.OperatorID{0}, record.AvailabilityOffline, 3*time.Second) == nil {
		t.Fatal("followers with a current ledger signed no observation of a silent operator")
	}
}

func TestOperatorAnswersAReplicaWhoseBatchItRefused(t *testing.T) {
	c := StartCluster(t, Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.Loop.Advance(2 * time.Second)
	operatorKey, key := c.Genesis.Operators[0].SigningKey, c.GetKey(c.Leader, "vault")
	var refused signature.PublicKey
	c.Intercept = func(m *Message) {
		if batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch); isBatch && m.To == operatorKey {
			refused, batch.Checkpoint.Root = m.From, protocol.Digest{1}
		}
	}
	c.WaitUntil("the operator refuses a batch", 20*time.Second, func() bool {
		return len(c.Operators[0].GetStatus().Warnings) > 0
	})
	c.Sent = nil
	c.SendMessage(refused, operatorKey, new(message.HeartbeatRequest))
	c.SendMessage(refused, operatorKey,
		&message.PossessionChallenge{SessionID: key.Session.ID, PublicKey: key.Record.PublicKey})
	c.Loop.Advance(10 * time.Millisecond)
	for _, hasType := range []func(*Message) bool{HasType[*message.Heartbeat], HasType[*message.PossessionProof]} {
		isAnswer := func(m *Message) bool { return m.From == operatorKey && m.To == refused && hasType(m) }
		if !slices.ContainsFunc(c.Sent, isAnswer) {
			t.Error("the operator left a request of the refused replica unanswered")
		}
	}
}

func TestSilenceInPossessionChecksMakesNobodyLost(t *testing.T) {
	c := StartCluster(t, Options{Settings: machine.Settings{SampleInterval: time.Second}})
	c.CreateKeys(c.Leader, 5)
	c.Intercept = func(m *Message) {
		c.Sent, m.IsDropped = nil, m.From == c.Genesis.Operators[0].SigningKey && HasType[*message.PossessionProof](m)
	}
	c.Loop.Advance(time.Minute)
	c.RequireEqual("the index of the operator's last transition",
		int(c.Leader.GetView().Registry.Operators[0].AvailabilityIndex), 0)
}

// GetVault and GetSpendingKey of the SDK accept the answer of any two replicas, of which the leader is one.
func TestFollowerThatPeersHaveOvertakenPassesNoReadBarrier(t *testing.T) {
	c := StartCluster(t, Options{})
	follower := c.Followers[0]
	compromiseLeader(c).withholdEntries(follower)
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	c.RequireRefusal(waitForReadBarrier(c, follower), refusal.NoQuorum)

	for _, peer := range c.Followers[1:] { // A new link must not make the follower forget permanently.
		follower.HandleConnect(peer.GetIdentityKey())
		peer.HandleConnect(follower.GetIdentityKey())
	}
	c.Loop.Advance(2 * NetworkDelay)
	c.RequireRefusal(waitForReadBarrier(c, follower), refusal.NoQuorum)
}

func TestOnePeersSignatureBlocksNoReadBarrier(t *testing.T) {
	c := StartCluster(t, Options{})
	c.SendMessage(c.Followers[1].GetIdentityKey(), c.Followers[0].GetIdentityKey(),
		&message.CheckpointSignature{Size: 1 << 40})
	c.Loop.Advance(time.Second)
	c.RequireSuccess(waitForReadBarrier(c, c.Followers[0]))
}

func waitForReadBarrier(c *Cluster, n *referee.Node) (result error) {
	isFinished := false
	n.RequestReadBarrier(func(err error) { isFinished, result = true, err })
	c.WaitUntil("the read barrier finishes", 5*time.Second, func() bool { return isFinished })
	return result
}

// The leader collects observations while operator 0 is absent, and commits them long after its return.
func TestObservationFromBeforeAReturnSkipsNobody(t *testing.T) {
	for name, test := range map[string]struct {
		availability record.Availability
		isReshare    bool
		// isHidden records the return in the batch of the draw, so that no registry shows the absence.
		isHidden bool
	}{
		"offline":          {record.AvailabilityOffline, false, false},
		"offline, hidden":  {record.AvailabilityOffline, false, true},
		"offline, reshare": {record.AvailabilityOffline, true, false},
		"lost":             {record.AvailabilityLost, false, false},
		"lost, reshare":    {record.AvailabilityLost, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, Options{OperatorCount: 5, Settings: machine.Settings{LostAfter: 2 * time.Second}})
			c.CreateKeys(c.Leader, 3)
			if test.isReshare {
				c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			}
			l, isAbsent := compromiseLeader(c), true
			c.Intercept = func(m *Message) {
				if request, isRequest := m.Content.(*message.ObservationRequest); isRequest {
					request.Absences[0].Availability = test.availability
				}
				l.interceptMessage(m)
				m.IsDropped = m.IsDropped || HasType[*message.ReturnReport](m) ||
					!isAbsent && HasType[*message.ObservationRequest](m) ||
					m.From == c.Genesis.Operators[0].SigningKey && (isAbsent || m.To == c.Leader.GetIdentityKey())
			}
			collected := l.collectAbsences(c.Followers[:2], []protocol.OperatorID{0}, test.availability, 5*time.Second)
			isAbsent = false
			c.Loop.Advance(5 * time.Second)
			index, counters := c.Leader.GetView().Size, c.Leader.GetView().Counters
			l.proposeRecord(collected, nil)
			l.proposeOpen("vault")
			if test.isHidden {
				l.proposeRecord(&record.SetAvailability{Transitions: []record.Transition{{Operator: 0}}}, nil)
			}
			c.Loop.Advance(10 * time.Second)
			view := c.Leader.GetView()
			protocoltest.Require(view.GetSession(index + 1))
			c.RequireEqual("the number of generations", int(view.Counters.Keys+view.Counters.Reshares),
				int(counters.Keys+counters.Reshares))
		})
	}
}

// A reshare then needs both remaining followers.
func TestOperatorThatAnswersOneOfTwoFollowersStallsNoReshare(t *testing.T) {
	c := StartCluster(t, Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	for _, stopped := range c.Followers[2:] {
		stopped.Stop()
		c.Leader.HandleDisconnect(stopped.GetIdentityKey())
	}
	var answered signature.PublicKey
	c.Intercept = func(m *Message) { m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey && m.To != answered }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].IsUnavailable()
	})
	c.CreateKeys(c.Leader, 1)
	answered = c.Followers[0].GetIdentityKey()
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 10*time.Second))
}
