package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
)

// reportConflicts lets the replication layer withdraw a replica whose ledger has diverged.
func (n *Node) reportConflicts(event certification.ConflictsChanged) {
	var ids []replication.ReplicaID
	for _, index := range event.Peers {
		ids = append(ids, getReplicaID(index))
	}
	n.replica.SetConflictingPeers(ids, n.GetView().GetLatestRecovery().RestartTerm)
}
