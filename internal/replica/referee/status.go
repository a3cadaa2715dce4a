package referee

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/sessions"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// CheckReadiness returns the reason why the replica cannot serve, or nil.
func (n *Node) CheckReadiness() error {
	if waitingFor, _ := n.describeWait(); waitingFor != "" {
		return errors.New(waitingFor)
	}
	if n.restoration.isPending {
		return refusal.ErrRecoveryPending
	}
	if rollback := n.witnessCondition.Load().Rollback; rollback != nil {
		return rollback
	}
	if cause := n.replica.GetHealth(getReplicaID(n.config.ReplicaIndex)).DescribeCause(); cause != "" {
		return fmt.Errorf("the replica is impaired: %s", cause)
	}
	return nil
}

// describeWait returns an empty waitingFor if replication lets the replica serve.
func (n *Node) describeWait() (waitingFor, remedy string) {
	local := n.replica.GetStatus()
	// Replication takes those replicas for stopped ones, and would suggest empty disks although they may be serving.
	if names := n.listPreviousReleaseReplicas(); local.WaitingFor != "" && !local.HasWithdrawn && len(names) > 0 &&
		n.isUpgradePending() {
		return "waiting for the upgrade of " + protocol.FormatNames(names), previousReleaseRemedy
	}
	return local.WaitingFor, "start or reconnect the replicas; if one is permanently lost, start it with an empty disk"
}

// GetStatus returns what only this replica's memory knows.
func (n *Node) GetStatus() *status.Replica {
	replica := &status.Replica{Name: n.config.Genesis.Referees[n.config.ReplicaIndex].Name, Term: n.leadership.Term,
		IsConnected: make(map[signature.PublicKey]bool), IsRecoveryPending: n.restoration.isPending}
	addDisconnected := func(parties []protocol.Party, remedy string) {
		for _, party := range parties {
			replica.IsConnected[party.Key] = n.connected[party.Key] || party.Key == n.GetIdentityKey()
			if n.runsPreviousRelease(party.Key) {
				replica.AddNodeProblem(party.Name, status.Degraded, previousReleaseRemedy, "%s runs an earlier release",
					party.Name)
			} else if !replica.IsConnected[party.Key] {
				replica.AddNodeProblem(party.Name, status.Degraded, "start it or check the network; "+remedy,
					"%s is unreachable", party.Name)
			}
		}
	}
	local := n.replica.GetStatus()
	replica.HasRaftLog = local.IsInitialized && !local.HasWithdrawn
	if local.HasWithdrawn {
		replica.AddNodeProblem(replica.Name, status.Blocking, certification.ForkRemedy, "%s", local.WaitingFor)
	} else if waitingFor, remedy := n.describeWait(); waitingFor != "" {
		replica.AddProblem(status.Blocking, remedy, "%s", waitingFor)
	}
	if n.term != nil && n.countConnectedCoordinators() == 0 {
		replica.AddProblem(status.Degraded, "start a coordinator or check the network",
			"nothing can sign, because no coordinator is connected")
	}
	addDisconnected(n.config.Genesis.Referees, "the referee needs 3 of 5")
	addDisconnected(n.config.Genesis.Coordinators, "signing needs one coordinator")
	replica.WitnessShortage = n.witnessCondition.Load().Shortage
	n.addImpairments(replica)
	n.addRowErrors(replica)
	if err := n.options.AuthorityStore.GetWriteError(); err != nil {
		replica.AddNodeProblem(replica.Name, status.Degraded, "let it write in the directory of its key file", "%s %v",
			replica.Name, err)
	}
	n.router.DeliverEvent(replica)
	n.problems.SetStartTimes(replica.Problems, n.options.WallClock())
	return replica
}

// DescribeVault returns the vault's request, queued or in a session, or nil.
func (n *Node) DescribeVault(owner log.Owner) (*status.Request, error) {
	return n.describeRequest(&sessions.RequestQuery{VaultHash: n.computeVaultHash(owner)})
}

// DescribeSession returns the request of the open session with id, or nil.
func (n *Node) DescribeSession(id protocol.SessionID) (*status.Request, error) {
	return n.describeRequest(&sessions.RequestQuery{SessionID: id})
}

func (n *Node) describeRequest(query *sessions.RequestQuery) (*status.Request, error) {
	if n.term == nil {
		return nil, refusal.ErrNotLeader
	}
	n.router.DeliverEvent(query)
	return query.Result, nil
}

func (n *Node) countConnectedCoordinators() (count uint64) {
	for _, party := range n.config.Genesis.Coordinators {
		if n.connected[party.Key] {
			count++
		}
	}
	return count
}
