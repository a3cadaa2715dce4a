package referee

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/sessions"
	"github.com/fuller-keyforge/keyforge/internal/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// CheckReadiness returns the reason why the replica cannot serve, or nil.
func (n *Node) CheckReadiness() error {
	if waitingFor := n.replica.GetStatus().WaitingFor; waitingFor != "" {
		return errors.New(waitingFor)
	}
	return nil
}

// GetStatus returns what only this replica's memory knows.
func (n *Node) GetStatus() *status.Replica {
	replica := &status.Replica{Term: n.leadership.Term, IsConnected: make(map[signature.PublicKey]bool)}
	listDisconnected := func(parties []protocol.Party) (names []string) {
		for _, party := range parties {
			replica.IsConnected[party.Key] = n.connected[party.Key] || party.Key == n.GetIdentityKey()
			if !replica.IsConnected[party.Key] {
				names = append(names, party.Name)
			}
		}
		return names
	}
	referees, coordinators := listDisconnected(n.config.Genesis.Referees), listDisconnected(n.config.Genesis.Coordinators)
	if err := n.CheckReadiness(); err != nil {
		replica.AddProblem(status.Blocking,
			"start or reconnect the replicas; if one is permanently lost, see `keyforge referee recover`", "%v", err)
	} else if len(referees) > 0 {
		replica.AddProblem(status.Degraded, "start them or check the network; the referee needs 3 of 5",
			"replicas are unreachable: %s", protocol.FormatNames(referees))
	}
	if len(coordinators) > 0 {
		replica.AddProblem(status.Degraded, "start them or check the network; without any, every session is a dispute",
			"coordinators are unreachable: %s", protocol.FormatNames(coordinators))
	}
	n.router.DeliverEvent(replica)
	return replica
}

// DescribeVault returns the vault's request, queued or in a session, or nil.
func (n *Node) DescribeVault(owner ledger.Owner) (*status.Request, error) {
	return n.describeRequest(&sessions.RequestQuery{VaultHash: n.config.ComputeVaultHash(owner)})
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
