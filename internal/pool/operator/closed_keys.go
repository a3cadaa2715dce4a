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
	hasErasableEntries := len(usage) > 0 && usage[0].Epoch <= erasableEpoch
	if n.erasure.isSweeping || !n.stream.isCaughtUp || !hasErasableEntries && !n.shares.HasUnrecordedShares() {
		return
	}
	var publicKeys [][]byte
	var err error
	n.erasure.isSweeping = true
	n.loop.Offload(func() {
		collectKey := func(entry *sharestore.Entry) error {
			if entry.Epoch <= erasableEpoch {
				publicKeys = append(publicKeys, entry.PublicKey)
			}
			return nil
		}
		if err = n.shares.ScanUnrecorded(nil, collectKey); err == nil && hasErasableEntries {
			err = n.shares.ScanEntries(collectKey)
		}
	}, func() {
		if err != nil {
			n.stopOnError(err)
			return
		}
		n.queryClosedKeys(publicKeys, erasableEpoch)
	})
}

func (n *Node) queryClosedKeys(publicKeys [][]byte, erasableEpoch uint32) {
	leader, hasLeader := n.link.GetLeader()
	n.erasure.isSweeping = hasLeader && len(publicKeys) > 0
	if len(publicKeys) == 0 {
		n.erasure.sweptEpoch = min(erasableEpoch, n.erasure.erasableEpoch) // A restore may have reset the latter.
		n.epochs.reconcileEpochs()
	}
	if !n.erasure.isSweeping {
		return
	}
	queryCount := min(len(publicKeys), closedKeyQueriesPerSecond)
	for _, publicKey := range publicKeys[:queryCount] {
		n.options.Sender.Send(leader, &message.ClosedKeyQuery{PublicKey: publicKey})
	}
	n.loop.Schedule(time.Second, func() { n.queryClosedKeys(publicKeys[queryCount:], erasableEpoch) })
}

// handleClosedKeyProof deletes the share of a closed vault if its epoch may be erased.
func (n *Node) handleClosedKeyProof(proof *message.ClosedKeyProof) {
	certified, err := validity.VerifyCertified[*record.AdvanceClosing](n.options.Authority, &proof.CertifiedEntry,
		record.ErasureQuorum)
	if err != nil || !certified.GetBody().ClosesVault() {
		return
	}
	publicKey := certified.GetBody().PublicKey
	if n.checkBranch() == nil && n.updateShares(func(t *sharestore.Transaction) error {
		return n.shares.DeleteClosed(t, publicKey, n.erasure.erasableEpoch)
	}) {
		n.epochs.reconcileEpochs()
	}
}
