package sessions_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEvidenceThatOnlyAFollowerReceivesDisqualifies(t *testing.T) {
	c := startCluster(t)
	dropAnswers, cheater := delayAnswers(c, silent), c.Genesis.Operators[1]
	var session *protocol.Session
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		switch content := m.Content.(type) {
		case *message.Assignment:
			session = protocoltest.Require(protocol.NewSession(&content.Signed.Descriptor))
		case *message.DealResponse:
			if dealing := &content.Dealing; m.From == cheater.SigningKey && content.SessionID == session.SessionID {
				victim := int(protocol.FindIndex(session.Members, c.Genesis.Operators[2].SigningKey))
				dealing.Body[len(dealing.Body)-(len(session.Members)-victim+1)*group.ScalarSize] ^= 1
				dealing.Header.BodyDigest = protocol.ComputeDigest("body", dealing.Body)
				dealing.Header.Signature = protocoltest.NewKey(cheater.Name).Sign(session.ComputeHeaderDigest(&dealing.Header))
			}
		case *message.EvidenceSubmission:
			isForwarded := protocol.ContainsParty(c.Genesis.Referees, m.From)
			m.IsDropped = m.To == c.Leader.GetIdentityKey() && !isForwarded
			if isForwarded {
				m.Delay = 2 * dkg.MinComplaintWindow
			}
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	if !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
		t.Fatal("the session closed before the verdict")
	}
}

// The leader receives the evidence while it checks the runner's key, whose shares the members have already synced.
func TestEvidenceDuringTheCheckOfADisputedKeyDisqualifies(t *testing.T) {
	c := startCluster(t)
	dropAnswers := delayAnswers(c, silent)
	var delayed *refereetest.Message
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		if refereetest.HasType[*message.SessionResult](m) && delayed == nil {
			m.IsDropped, delayed = true, m
		}
	}
	call := c.StartCreate(c.Leader, "vault")
	c.WaitUntil("a follower sends a result", 5*time.Second, func() bool { return delayed != nil })
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	assignments := refereetest.ListSent[*message.Assignment](c)
	session := protocoltest.Require(protocol.NewSession(&assignments[len(assignments)-1].Signed.Descriptor))
	headers := delayed.Content.(*message.SessionResult).Record.Headers
	second, culprit := headers[0], session.GetDealer(headers[0].Dealer)
	second.BodyDigest[0] ^= 1
	second.Signature = protocoltest.NewKey(c.Genesis.Operators[culprit.Operator].Name).
		Sign(session.ComputeHeaderDigest(&second))
	c.Leader.HandleMessage(delayed.From, delayed.Content)
	c.Leader.HandleMessage(session.GetMember(headers[1].Dealer).SigningKey, &message.EvidenceSubmission{
		Culprit: culprit.SigningKey, Evidence: *session.NewEquivocationEvidence(headers[0], second)})
	c.RequireSuccess(c.WaitForCall(call, 10*time.Second))
	c.WaitUntil("the equivocator is ejected", time.Second, func() bool {
		return c.Leader.GetView().Registry.IsEjected(culprit.SigningKey)
	})
	if c.GetKey(c.Leader, "vault").Record.GetQualified().Contains(second.Dealer) {
		t.Fatal("the equivocator qualified")
	}
}

func TestDisputeSurvivesALeaderChange(t *testing.T) {
	c := startCluster(t)
	dropAnswers, oldLeader := delayAnswers(c, silent), c.Leader.GetIdentityKey()
	c.Intercept = dropAnswers
	c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(100 * time.Millisecond)
	c.Intercept = func(m *refereetest.Message) { // The new leader cannot start any session again.
		dropAnswers(m)
		m.IsDropped = m.From == oldLeader || m.To == oldLeader || refereetest.HasType[*message.DealResponse](m)
	}
	c.WaitUntil("the follower's key is issued", 3*time.Second, func() bool {
		return c.Followers[0].GetView().Counters.DisputedSessions == 1
	})
}

func TestFaultyRunnerIsReplaced(t *testing.T) { checkFaultyRunners(t, false) }

func TestFaultyRunnerIsReplacedWithSignedPads(t *testing.T) { checkFaultyRunners(t, true) }

func checkFaultyRunners(t *testing.T, hasPads bool) {
	for name, corruptResult := range map[string]func(*refereetest.Message, *message.SessionResult){
		"no result":     func(m *refereetest.Message, _ *message.SessionResult) { m.IsDropped = true },
		"another key":   func(_ *refereetest.Message, r *message.SessionResult) { r.Record.PublicKey[0] ^= 1 },
		"one signature": func(_ *refereetest.Message, r *message.SessionResult) { r.Verifications = r.Verifications[:1] },
		"no recovery": func(_ *refereetest.Message, r *message.SessionResult) {
			r.RecoveryData, r.Record.PadDifferences = nil, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			dropAnswers, isEveryRunnerFaulty := delayAnswers(c, silent), false
			hasResult := make(map[protocol.SessionID]bool)
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				m.IsDropped = m.IsDropped || !hasPads && refereetest.HasType[*message.PadDelivery](m)
				if result, isResult := m.Content.(*message.SessionResult); isResult &&
					(isEveryRunnerFaulty || !hasResult[result.SessionID]) {
					hasResult[result.SessionID] = true
					corruptResult(m, result)
				}
			}
			requireLatency(c, 2, 0, 750*time.Millisecond)
			isEveryRunnerFaulty = true
			sessionCount := c.GetMetric(c.Leader, "referee_run_sessions_total")
			requireLatency(c, 2, 0, 1500*time.Millisecond)
			c.RequireEqual("the leader's number of sessions", c.GetMetric(c.Leader, "referee_run_sessions_total"),
				sessionCount+2)
			c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
		})
	}
}

func TestOnlyTheLeaderAssignsSessions(t *testing.T) {
	c := startCluster(t)
	sessionCount := c.GetMetric(c.Followers[1], "referee_run_sessions_total")
	c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(),
		&message.Assignment{Signed: refereetest.ListSent[*message.Assignment](c)[0].Signed})
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of sessions", c.GetMetric(c.Followers[1], "referee_run_sessions_total"), sessionCount)
}

func TestLeaderIgnoresTheResultOfAnUnassignedReplica(t *testing.T) {
	c := startCluster(t)
	dropAnswers, assigned := delayAnswers(c, silent), make(map[protocol.SessionID][]signature.PublicKey)
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		if result, isResult := m.Content.(*message.SessionResult); isResult {
			other := slices.IndexFunc(c.Followers, func(n *referee.Node) bool {
				return !slices.Contains(assigned[result.SessionID], n.GetIdentityKey())
			})
			m.From = c.Followers[other].GetIdentityKey()
		} else if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment {
			id := assignment.Signed.Descriptor.SessionID
			assigned[id] = append(assigned[id], m.To)
		}
	}
	sessionCount := c.GetMetric(c.Leader, "referee_run_sessions_total")
	offerLoad(c, 2, 0)
	c.RequireEqual("the leader's number of sessions", c.GetMetric(c.Leader, "referee_run_sessions_total"), sessionCount+2)
}

func TestStalledRunnersAreReplacedAndThenTheLeaderRuns(t *testing.T) {
	for stalledCount := 1; stalledCount <= 2; stalledCount++ {
		t.Run(fmt.Sprint(stalledCount), func(t *testing.T) {
			c, droppedCount := refereetest.StartCluster(t, refereetest.Options{}), 0
			c.Intercept = func(m *refereetest.Message) {
				if m.IsDropped = refereetest.HasType[*message.Assignment](m) && droppedCount < stalledCount; m.IsDropped {
					droppedCount++
				}
			}
			_, disputedCount := offerLoad(c, 1, 0)
			c.RequireEqual("the number of disputed keys", disputedCount, 0)
			c.RequireEqual("the number of stalls", c.GetMetric(c.Leader, "referee_runner_stalls_total"), stalledCount)
			c.RequireEqual("the leader's number of sessions", c.GetMetric(c.Leader, "referee_run_sessions_total"),
				stalledCount-1)
		})
	}
}

func TestNewLeaderRepeatsNoSessionThatAFollowerStillRuns(t *testing.T) {
	const keyCount = 16
	c := startCluster(t)
	c.Intercept, c.Sent = delayAnswers(c, silent), nil
	for index := range keyCount {
		c.StartCreate(c.Leader, fmt.Sprint(index))
	}
	c.Loop.Advance(100 * time.Millisecond)
	_, err := c.Leader.GetReplica().TransferLeadership(0)
	c.RequireSuccess(err)
	c.WaitUntil("the keys are issued", time.Second, func() bool {
		return c.Leader.GetView().Counters.DisputedSessions == keyCount
	})
	c.RequireEqual("the number of requests to deal", len(refereetest.ListSent[*message.DealRequest](c)),
		keyCount*int(c.Genesis.CommitteeSize))
}

func TestSessionThatLosesMoreThanFMembersIsDrawnAgain(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 15})
	var lost []protocol.Member
	c.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && lost == nil {
			lost = assignment.Signed.Descriptor.Members[:2]
		}
		m.IsDropped = protocol.FindIndex(lost, m.From) != 0
	}
	call := c.StartCreate(c.Leader, "vault")
	c.WaitUntil("the session is assigned", time.Second, func() bool { return lost != nil })
	for _, replica := range c.Replicas {
		replica.HandleDisconnect(lost[0].SigningKey)
		replica.HandleDisconnect(lost[1].SigningKey)
	}
	c.RequireSuccess(c.WaitForCall(call, 3*time.Second))
	c.RequireEqual("the attempt", int(c.GetKey(c.Leader, "vault").Session.Attempt), 1)
}
