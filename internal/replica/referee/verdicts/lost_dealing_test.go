package verdicts_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

var errCheaterRemains = errors.New("the dealer of an invalid share is not ejected 30 s after its victim has returned")

// failReplica applies fault to the replica that first audits the unused dealing, or to another one.
func (r *invalidShareRun) failReplica(isHolder bool, fault func(*invalidShareRun, int)) error {
	r.Loop.Advance(5 * time.Second)
	position := slices.IndexFunc(r.Sent, func(m *refereetest.Message) bool {
		return m.To == r.victim && refereetest.HasType[*message.DealingAuditRequest](m)
	})
	if position < 0 || r.isCheaterEjected() {
		r.Fatal("expected a replica that audits the dealing, and no verdict yet")
	}
	index := protocol.FindParty(r.Genesis.Referees, r.Sent[position].From)
	if !isHolder {
		index = (index + 1) % protocol.RefereeCount
	}
	fault(r, index)
	r.Loop.Advance(10 * time.Second)
	r.WaitForLeader()
	r.restartVictim()
	if r.Loop.Advance(30 * time.Second); !r.isCheaterEjected() {
		return errCheaterRemains
	}
	return nil
}

func TestUnusedDealingOutlastsTheLossOfOneReplica(t *testing.T) {
	for name, fault := range map[string]func(*invalidShareRun, int){
		"empty disk": func(r *invalidShareRun, index int) { r.ReplaceDisk(index) },
		"stays down": func(r *invalidShareRun, index int) { r.Replicas[index].Stop() },
	} {
		t.Run(name+", control", func(t *testing.T) {
			r := startAbsentVictimRun(t)
			r.RequireSuccess(r.failReplica(false, fault))
		})
		t.Run(name, func(t *testing.T) {
			r := startAbsentVictimRun(t)
			r.RequireSuccess(r.failReplica(true, fault))
		})
	}
}

// cheatAfterLateDealings lets operator 0 send validCount valid dealings, and then one with an invalid share for
// operator 1. All reach one follower after their sessions, while operator 1 receives no audit. The invalid
// one follows after pause. fault, unless it is nil, precedes the victim's return.
func cheatAfterLateDealings(
	c *refereetest.Cluster, validCount int, pause time.Duration, fault func(*refereetest.Cluster),
) error {
	const dealingDelay = 5 * time.Second
	cheater, victim := c.Genesis.Operators[0], c.Genesis.Operators[1]
	c.Intercept = func(m *refereetest.Message) {
		if m.From == cheater.SigningKey && refereetest.HasType[*message.DealResponse](m) {
			m.To, m.Delay = c.Followers[0].GetIdentityKey(), dealingDelay
		}
		m.IsDropped = m.To == victim.SigningKey && refereetest.HasType[*message.DealingAuditRequest](m)
	}
	for index := range validCount {
		c.StartCreate(c.Leader, fmt.Sprint(index))
		c.Loop.Advance(50 * time.Millisecond)
	}
	c.Loop.Advance(2*dealingDelay + pause)
	c.RequireEqual("the stored dealings", c.GetMetric(c.Followers[0], "referee_unused_dealings_total"), validCount)

	c.Sent = nil
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), dealingDelay/2))
	assignment := refereetest.ListSent[*message.Assignment](c)[0]
	session := protocoltest.Require(protocol.NewSession(&assignment.Signed.Descriptor))
	for index := range session.GetAllIndices().All() {
		if session.GetMember(index).SigningKey == victim.SigningKey {
			for _, response := range refereetest.ListSent[*message.DealResponse](c) {
				if session.GetDealer(response.Dealing.Header.Dealer).SigningKey == cheater.SigningKey {
					corruptShare(session, &response.Dealing, index, false, protocoltest.NewKey(cheater.Name))
				}
			}
		}
	}
	c.Loop.Advance(2 * dealingDelay)
	c.RequireEqual("the verdict count during the victim's absence", len(c.Leader.GetView().Registry.Verdicts), 0)
	if fault != nil {
		fault(c)
	}
	c.Intercept = nil
	c.RestartOperator(1)
	if c.Loop.Advance(30 * time.Second); !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
		return errCheaterRemains
	}
	return nil
}

func TestValidDealingsDoNotDisplaceTheAuditOfAnInvalidOne(t *testing.T) {
	const queueLength = 512
	t.Run("control", func(t *testing.T) {
		c := refereetest.StartCluster(t, refereetest.Options{})
		c.RequireSuccess(cheatAfterLateDealings(c, queueLength-1, 0, nil))
	})
	t.Run("full queue", func(t *testing.T) {
		c := refereetest.StartCluster(t, refereetest.Options{})
		c.RequireSuccess(cheatAfterLateDealings(c, queueLength, 0, nil))
	})
}

func TestFullAuditQueueHidesNoCheatOfALaterSession(t *testing.T) {
	for name, fault := range map[string]func(*refereetest.Cluster){
		"running replicas":   nil,
		"restarted replicas": func(c *refereetest.Cluster) { c.RestartAllReplicas(); c.WaitForLeader() },
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.RequireSuccess(cheatAfterLateDealings(c, 600, time.Minute, fault))
		})
	}
}

// listAuditors returns the indices of the replicas that send the victim a request within the longest retry delay.
func (r *invalidShareRun) listAuditors() (indices []int) {
	r.Sent = nil
	r.Loop.Advance(time.Minute + time.Second)
	for _, m := range r.Sent {
		index := protocol.FindParty(r.Genesis.Referees, m.From)
		if m.To == r.victim && refereetest.HasType[*message.DealingAuditRequest](m) && !slices.Contains(indices, index) {
			indices = append(indices, index)
		}
	}
	return indices
}

func TestUnusedDealingOutlastsTheSuccessiveLossOfAllDisks(t *testing.T) {
	r := startAbsentVictimRun(t)
	for index := range r.Replicas {
		r.Loop.Advance(90 * time.Second)
		r.ReplaceDisk(index)
	}
	r.Loop.Advance(10 * time.Second)
	r.WaitForLeader()
	r.requireLaterEjection(r.restartVictim)
}

func TestHolderThatRestartsBeforeItsCopiesAreDueStillSendsThem(t *testing.T) {
	r := startAbsentVictimRun(t)
	r.Loop.Advance(time.Second)
	r.RestartAllReplicas()
	r.RequireEqual("the copies before the restart", len(slices.DeleteFunc(r.Sent, func(m *refereetest.Message) bool {
		return m.From == m.To || !refereetest.HasType[*message.UnusedDealings](m)
	})), 0)
	if auditors := r.listAuditors(); len(auditors) < 3 {
		t.Errorf("the replicas %v hold the dealing, expected at least 3", auditors)
	}
}
