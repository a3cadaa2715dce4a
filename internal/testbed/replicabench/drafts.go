package replicabench

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// precomputeRecords returns, by curve, the key record of a session of another cluster with the parameters of genesis.
// Every call returns the same records. A replica adds an offset that depends on the session, so the public keys differ.
//
// If isDisputed is set, the most members that may be faulty have dealt and acknowledged nothing, and the others have
// justified their shares with signed pads.
func precomputeRecords(genesis *protocol.Genesis, isDisputed bool) map[group.ID]*protocol.KeyRecord {
	size, threshold := int(genesis.CommitteeSize), int(genesis.Threshold)
	cluster, records := protocoltest.NewCluster(size, size, threshold), make(map[group.ID]*protocol.KeyRecord)
	for _, curve := range []group.ID{group.Ed25519, group.Secp256k1} {
		session, honest := cluster.NewSession(curve), protocol.NewIndexRange(threshold)
		if !isDisputed {
			records[curve] = session.IssueUnanimous()
			continue
		}
		faulty := session.GetAllIndices() &^ honest
		record, _ := session.IssueWithPads(honest, faulty, honest)
		for dealer := range faulty.All() {
			record.Dispute.ExcludedHeaders = append(record.Dispute.ExcludedHeaders, session.Dealings[dealer-1].Header)
		}
		records[curve] = record
	}
	return records
}
