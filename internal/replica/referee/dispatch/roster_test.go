package dispatch_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const workersPerReplica = 2

// workerCluster has workersPerReplica separate workers for each replica.
type workerCluster struct {
	*refereetest.Cluster
	// names and replicas hold each worker's name and the index of its replica.
	names    map[signature.PublicKey]string
	replicas map[signature.PublicKey]int
}

func startWorkerCluster(t *testing.T) *workerCluster {
	c := &workerCluster{refereetest.StartCluster(t, refereetest.Options{OperatorCount: 7, CommitteeSize: 7, Threshold: 5}),
		make(map[signature.PublicKey]string), make(map[signature.PublicKey]int)}
	for index := range workersPerReplica * protocol.RefereeCount {
		name := fmt.Sprint("worker-", index)
		key := c.AddWorker(index%protocol.RefereeCount, name)
		c.names[key], c.replicas[key] = name, index%protocol.RefereeCount
	}
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	c.Sent = nil
	return c
}

func (c *workerCluster) sumMetric(name string) (sum int) {
	for _, replica := range c.Replicas {
		sum += c.GetMetric(replica, name)
	}
	return sum
}

// startSession returns the request for a key, with the session's first request to deal.
func (c *workerCluster) startSession() (*refereetest.Call, *refereetest.Message) {
	call, index := c.StartCreate(c.Leader, "vault"), -1
	c.WaitUntil("a worker asks to deal", time.Second, func() bool {
		index = slices.IndexFunc(c.Sent, refereetest.HasType[*message.DealRequest])
		return index >= 0
	})
	return call, c.Sent[index]
}

// countDealings returns the number of dealings that a copy of request from sender causes.
func (c *workerCluster) countDealings(sender signature.PublicKey, request *refereetest.Message) int {
	c.Sent = nil
	c.SendMessage(sender, request.To, request.Content)
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	return len(slices.DeleteFunc(c.Sent, func(m *refereetest.Message) bool {
		return m.To != sender || !refereetest.HasType[*message.DealResponse](m)
	}))
}

func TestSeparateWorkersRunAndVerifyEverySession(t *testing.T) {
	for _, silentCount := range []int{0, 2} {
		t.Run(fmt.Sprint(silentCount, " silent members"), func(t *testing.T) {
			const keyCount = 40
			c := startWorkerCluster(t)
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = c.names[m.To] != "" && slices.ContainsFunc(c.Genesis.Operators[:silentCount],
					func(operator protocol.Admission) bool { return operator.SigningKey == m.From })
			}
			c.CreateKeys(c.Leader, keyCount)
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 330*time.Millisecond))
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), time.Second))
			runners := make(map[int]int)
			for _, m := range c.Sent {
				switch m.Content.(type) {
				case *message.DealResponse, *message.KeyVerificationRequest, *message.JustificationSubmission:
					if c.names[m.To] == "" {
						t.Fatalf("a replica received a %T", m.Content)
					}
				case *message.FinalDraft:
					runners[c.replicas[m.From]]++
				}
			}
			c.RequireEqual("the number of replicas whose workers ran sessions", len(runners), protocol.RefereeCount)
			if count := runners[slices.Index(c.Replicas, c.Leader)]; count > keyCount/3 {
				t.Errorf("the leader's workers ran %d sessions, expected at most %d", count, keyCount/3)
			}
			c.Loop.Advance(2 * message.WorkerReportInterval)
			c.RequireEqual("the number of sessions", c.sumMetric("referee_run_sessions_total"), keyCount+2)
		})
	}
}

func TestWorkersLearnNothingThatDependsOnTheOffset(t *testing.T) {
	c := startWorkerCluster(t)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	record := c.GetKey(c.Leader, "vault").Record
	for _, m := range c.Sent {
		encoded := message.Append(nil, m.Content)
		if c.names[m.To] != "" && (bytes.Contains(encoded, record.OffsetProof[:32]) ||
			bytes.Contains(encoded, record.PublicKey) || bytes.Contains(encoded, record.Commitments[:32])) {
			t.Fatalf("a %T reveals the offset to a worker", m.Content)
		}
	}
}

func TestSessionOfALostWorkerMovesToAnother(t *testing.T) {
	for name, test := range map[string]struct {
		loseWorker func(c *workerCluster, key signature.PublicKey)
		timeout    time.Duration
	}{
		"silent": {func(*workerCluster, signature.PublicKey) {}, 700 * time.Millisecond},
		"disconnected": {func(c *workerCluster, key signature.PublicKey) {
			c.Replicas[c.replicas[key]].HandleDisconnect(key)
		}, 50 * time.Millisecond},
		"removed": {func(c *workerCluster, key signature.PublicKey) {
			c.RemoveWorker(c.replicas[key], c.names[key])
		}, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWorkerCluster(t)
			call, request := c.startSession()
			c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == request.From || m.To == request.From }
			test.loseWorker(c, request.From)
			c.RequireSuccess(c.WaitForCall(call, test.timeout))
			c.RequireEqual("the number of restarted sessions", c.sumMetric("referee_restarted_sessions_total"), 1)
			c.RequireEqual("the number of ready workers", c.sumMetric("referee_ready_workers"), len(c.names)-1)
			problems := c.Replicas[c.replicas[request.From]].GetStatus().Problems
			if isReported := slices.ContainsFunc(problems, func(problem status.Problem) bool {
				return strings.Contains(fmt.Sprint(problem), c.names[request.From])
			}); isReported == (name == "removed") {
				t.Errorf("the problems are %v", problems)
			}
		})
	}
}

func TestEmbeddedWorkersTakeOverFromAllSeparateOnes(t *testing.T) {
	c := startWorkerCluster(t)
	call, _ := c.startSession()
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = c.names[m.From] != "" || c.names[m.To] != "" }
	c.RequireSuccess(c.WaitForCall(call, time.Second))
	c.Intercept = nil
	c.WaitUntil("the workers are ready again", time.Second, func() bool {
		return c.sumMetric("referee_ready_workers") == len(c.names)
	})
}

func TestWorkersServeARestartedReplica(t *testing.T) {
	c := startWorkerCluster(t)
	call, request := c.startSession()
	replica := c.Replicas[c.replicas[request.From]]
	if replica == c.Leader {
		replica = c.Followers[0]
	}
	replica = c.RestartReplica(replica)
	c.RequireSuccess(c.WaitForCall(call, time.Second))
	c.WaitUntil("its workers are ready", time.Second, func() bool {
		return c.GetMetric(replica, "referee_ready_workers") == workersPerReplica
	})
}

func TestEvidenceThatOnlyASeparateWorkerReceivesDisqualifies(t *testing.T) {
	c := startWorkerCluster(t)
	cheater := c.Genesis.Operators[1]
	var session *protocol.Session
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.DealRequest:
			session = protocoltest.Require(protocol.NewSession(&content.Signed.Descriptor))
		case *message.DealResponse:
			if m.From == cheater.SigningKey {
				corruptShare(session, &content.Dealing, cheater, c.Genesis.Operators[2])
			}
		case *message.EvidenceSubmission:
			m.IsDropped = c.names[m.To] == "" && !protocol.ContainsParty(c.Genesis.Referees, m.From)
		}
	}
	c.CreateKeyOnce("vault", time.Second)
	if !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) ||
		c.GetKey(c.Leader, "vault").Record.GetQualified().Contains(protocol.FindIndex(session.Members, cheater.SigningKey)) {
		t.Fatal("the session closed before the verdict")
	}
}

func TestOperatorsAnswerOnlyListedWorkers(t *testing.T) {
	c := startWorkerCluster(t)
	c.Intercept = func(m *refereetest.Message) { // The session stays open for its members.
		m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m)
	}
	_, request := c.startSession()
	c.Loop.Advance(time.Second)
	c.RequireEqual("the dealing count of a listed worker", c.countDealings(request.From, request), 1)
	c.RequireEqual("the dealing count of an unknown key",
		c.countDealings(protocoltest.NewKey("unknown").GetPublicKey(), request), 0)
	c.RemoveWorker(c.replicas[request.From], c.names[request.From])
	c.Loop.Advance(2 * refereetest.NetworkDelay)
	c.RequireEqual("the dealing count of a removed worker", c.countDealings(request.From, request), 0)
}

func TestListOfWorkersExpires(t *testing.T) {
	c := startWorkerCluster(t)
	isListDropped := false
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) ||
			isListDropped && refereetest.HasType[*message.WorkerList](m)
	}
	_, request := c.startSession()
	c.Loop.Advance(delegation.Lifetime + time.Second)
	c.RequireEqual("the dealing count with refreshed lists", c.countDealings(request.From, request), 1)
	isListDropped = true
	c.Loop.Advance(delegation.Lifetime)
	c.RequireEqual("the dealing count without them", c.countDealings(request.From, request), 0)
}

func TestWorkersShareTheBudgetOfTheirReplica(t *testing.T) {
	c := startWorkerCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	_, request := c.startSession()
	c.Loop.Advance(time.Second)
	for dealingCount := 0; c.countDealings(request.From, request) > 0; dealingCount++ {
		if dealingCount > 16 {
			t.Fatal("the worker has no budget")
		}
	}
	for key, replica := range c.replicas {
		expectedCount := 1
		if replica == c.replicas[request.From] {
			expectedCount = 0
		}
		c.RequireEqual("the dealing count of "+c.names[key], c.countDealings(key, request), expectedCount)
	}
}

func TestReplicaSignsOnlyForItsOwnWorkers(t *testing.T) {
	c := startWorkerCluster(t)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	verified := c.Sent[slices.IndexFunc(c.Sent, func(m *refereetest.Message) bool {
		draft, isDraft := m.Content.(*message.VerifiedDraft)
		return isDraft && draft.Descriptor != nil
	})]
	for key, replica := range c.replicas {
		c.Sent = nil
		c.SendMessage(key, verified.To, verified.Content)
		c.Loop.Advance(10 * refereetest.NetworkDelay)
		if hasAnswer := len(refereetest.ListSent[*message.KeyVerification](c.Cluster)) > 0; hasAnswer !=
			(replica == c.replicas[verified.From]) {
			t.Errorf("hasAnswer is %t for %s", hasAnswer, c.names[key])
		}
	}
}

func TestSlowWorkerGetsNoWorkUntilItsDelayHasDecayed(t *testing.T) {
	c := startWorkerCluster(t)
	createKeys := func(count int) {
		for range count {
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(c.Loop.Now())), time.Second))
			c.Loop.Advance(message.WorkerReportInterval)
		}
	}
	createKeys(20)
	slow := c.Sent[slices.IndexFunc(c.Sent, refereetest.HasType[*message.FinalDraft])].From
	c.Intercept = func(m *refereetest.Message) {
		if m.From == slow && refereetest.HasType[*message.DealRequest](m) {
			m.Delay += 120 * time.Millisecond
		}
	}
	createKeys(30)
	c.RequireEqual("the number of slow workers", c.sumMetric("referee_slow_workers"), 1)
	hasWork := func(m *refereetest.Message) bool {
		return m.To == slow && (refereetest.HasType[*message.WorkerAssignment](m) ||
			refereetest.HasType[*message.KeyVerificationRequest](m))
	}
	c.Sent, c.Intercept = nil, nil
	if createKeys(30); slices.ContainsFunc(c.Sent, hasWork) {
		t.Fatal("the slow worker got work")
	}
	c.Loop.Advance(time.Minute)
	if createKeys(30); !slices.ContainsFunc(c.Sent, hasWork) {
		t.Fatal("the worker got no work after a minute")
	}
}

func TestWorkerWithLateReportsIsSlowOnlyInAnIdleCluster(t *testing.T) {
	c := startWorkerCluster(t)
	c.Loop.Advance(time.Second)
	slow, isDelayed := protocoltest.NewKey("worker-0").GetPublicKey(), false
	c.Intercept = func(m *refereetest.Message) {
		if m.From == slow && !isDelayed {
			m.Delay, isDelayed = 90*time.Millisecond, true
		}
	}
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of slow workers", c.sumMetric("referee_slow_workers"), 1)
	c.SaturateProcessors()
	c.Loop.Advance(2 * message.WorkerReportInterval)
	c.RequireEqual("the number of slow workers in a busy cluster", c.sumMetric("referee_slow_workers"), 0)
}

func TestVerifierSignsAPreparedDraftOnce(t *testing.T) {
	c := startWorkerCluster(t)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = c.names[m.To] != "" && m.From == c.Genesis.Operators[0].SigningKey
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	signedDrafts := make(map[protocol.Digest]bool)
	for _, verification := range refereetest.ListSent[*message.KeyVerification](c.Cluster) {
		if signedDrafts[verification.DraftDigest] {
			t.Fatal("a draft was signed twice")
		}
		signedDrafts[verification.DraftDigest] = true
	}
}
