package operator

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// obsoletePrefixes are those of the records that operators retained for a recovery before protocol version 6.
var obsoletePrefixes = []string{"Retention/record/", "Retention/certified-closing/", "Retention/closing/",
	"Retention/recovery/", "Retention/backup", "Retention/erased-", "Retention/lost-registration"}

// selectsWitnessing reports whether a ledger with this record has left the protocol versions before 6 permanently.
func selectsWitnessing(action record.Action) bool {
	switch action := action.(type) {
	case *record.SetProtocolVersion:
		return action.Version >= protocol.Version6
	case *record.RecoverLedger:
		return true
	}
	return false
}

// deleteObsoleteRows must follow a certified record that selectsWitnessing. Until then, the previous release may run on
// this data directory again.
func (n *Node) deleteObsoleteRows() {
	batch := n.options.Database.NewBatch()
	for _, prefix := range obsoletePrefixes {
		batch.DeleteRange([]byte(prefix), kv.ComputePrefixEnd([]byte(prefix)))
	}
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("delete the retained records: %w", err))
		return
	}
	n.updateShares(func(t *sharestore.Transaction) error {
		t.DeleteObsoleteRows()
		return nil
	})
}
