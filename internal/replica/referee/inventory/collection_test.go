package inventory

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestReturnedEntryNeedsAReinstatedKindAndKeysFromAfterTheBackup(t *testing.T) {
	genesis := ledgertest.NewCluster(4, 4, 3).Genesis
	initial := genesis.GetAuthority()
	replacement := protocol.Party{Name: genesis.Referees[0].Name, Key: ledgertest.NewParty("replacement").Key}
	change := ledgertest.SignCurrentAction(initial, ledgertest.NewVRFKeyChange(initial, "vrf-2", replacement))
	latest := protocoltest.Require(validity.ExtendAuthority(initial, wire.Encode(change)))
	action := ledgertest.SignCurrentAction(initial, new(record.RotatePool))
	for name, test := range map[string]struct {
		collection collection
		body       record.Body
		isAccepted bool
	}{
		"key replaced after the backup":  {collection{}, action, true},
		"key replaced before the backup": {collection{authorityNumber: 1}, action, false},
		"index within the backup":        {collection{startIndex: 1}, action, false},
		"backup within the ledger":       {collection{startIndex: 1}, new(record.Backup), true},
		"kind that is not reinstated":    {collection{}, new(record.RequestClosing), false},
	} {
		entry := &record.CertifiedEntry{Entry: wire.Encode(&record.Record{Body: test.body})}
		entry.Checkpoint = record.Checkpoint{Size: 1, Root: record.ComputeEntryDigest(entry.Entry)}
		entry.Checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, entry.Checkpoint.ComputeDigest(genesis.ClusterID),
			record.CertificationQuorum)
		if isAccepted := test.collection.verifyEntry(latest, entry) != nil; isAccepted != test.isAccepted {
			t.Errorf("%s: isAccepted is %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}
