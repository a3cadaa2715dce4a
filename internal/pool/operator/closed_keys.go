package operator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// closedKeyQueriesPerSecond is a fifth of a replica's budget for one operator's queries.
const closedKeyQueriesPerSecond = 100

// sweepClosedKeys asks about each share that remains in an erasable epoch. No reshare replaces that of a closed vault.
func (n *Node) sweepClosedKeys() {
	usage, erasableEpoch := n.shares.ListEpochUsage(), n.erasure.erasableEpoch
	if n.erasure.isSweeping || !n.stream.isCaughtUp || len(usage) == 0 || usage[0].Epoch > erasableEpoch {
		return
	}
	var publicKeys [][]byte
	var err error
	n.erasure.isSweeping = true
	n.loop.Offload(func() {
		err = n.shares.ScanEntries(func(entry *sharestore.Entry) error {
			if entry.Epoch <= erasableEpoch {
				publicKeys = append(publicKeys, entry.PublicKey)
			}
			return nil
		})
	}, func() {
		if err != nil {
			n.stopOnError(err)
			return
		}
		n.queryClosedKeys(publicKeys)
	})
}

func (n *Node) queryClosedKeys(publicKeys [][]byte) {
	leader, hasLeader := n.link.GetLeader()
	n.erasure.isSweeping = hasLeader && len(publicKeys) > 0
	if !n.erasure.isSweeping {
		return
	}
	queryCount := min(len(publicKeys), closedKeyQueriesPerSecond)
	for _, publicKey := range publicKeys[:queryCount] {
		n.options.Sender.Send(leader, &message.ClosedKeyQuery{PublicKey: publicKey})
	}
	n.loop.Schedule(time.Second, func() { n.queryClosedKeys(publicKeys[queryCount:]) })
}

// handleClosedKeyProof deletes the share of a closed vault, if its epoch may be erased.
func (n *Node) handleClosedKeyProof(proof *message.ClosedKeyProof) {
	certified, err := validity.VerifyCertified[*record.AdvanceClosing](n.options.Authority, &proof.CertifiedEntry,
		record.ErasureQuorum)
	if err != nil || !certified.GetBody().ClosesVault() || n.checkBranch() != nil {
		return
	}
	if n.updateShares(func(t *sharestore.Transaction) error {
		entry, err := n.shares.GetEntry(certified.GetBody().PublicKey)
		if entry == nil || entry.Epoch > n.erasure.erasableEpoch {
			return err
		}
		return t.DeleteSuperseded(entry.PublicKey, entry.Generation+1)
	}) {
		n.epochs.reconcileEpochs()
	}
}
