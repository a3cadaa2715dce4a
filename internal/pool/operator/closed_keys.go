package operator

import (
	"cmp"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// closedKeyQueriesPerSecond keys, with two queries each, take two fifths of a replica's budget for one operator.
	closedKeyQueriesPerSecond = 100
	// ejectedKeyQueriesPerSecond keys take four fifths of it, because an ejected operator is charged 100 times as much.
	ejectedKeyQueriesPerSecond = 2
)

// sweepClosedKeys asks about each share that remains in an erasable epoch. No reshare replaces that of a closed vault,
// and the outcome stream lacks a reshare that was pruned while the operator was absent.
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
	replica, hasReplica := n.link.GetLeader()
	if index, found := n.stream.findReplica(n.stream.replica); found && !hasReplica {
		replica, hasReplica = n.options.Genesis.Referees[index].Key, true
	}
	n.erasure.isSweeping = hasReplica && len(publicKeys) > 0
	if len(publicKeys) == 0 {
		n.erasure.sweptEpoch = min(erasableEpoch, n.erasure.erasableEpoch) // A restore may have reset the latter.
		n.epochs.reconcileEpochs()
	}
	if !n.erasure.isSweeping {
		return
	}
	queryCount := min(len(publicKeys), closedKeyQueriesPerSecond)
	if n.epochs.registration.Membership == message.MembershipEjected {
		queryCount = min(queryCount, ejectedKeyQueriesPerSecond)
	}
	for _, publicKey := range publicKeys[:queryCount] {
		n.options.Sender.Send(replica, &message.ClosedKeyQuery{PublicKey: publicKey})
		n.deleteIfSuperseded(publicKey)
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

// deleteIfSuperseded deletes the key's share if its epoch may be erased, and the pinned ledger has a later generation.
func (n *Node) deleteIfSuperseded(publicKey []byte) {
	hasErasableEntry := func() bool {
		entry, err := n.shares.GetEntry(publicKey)
		if err != nil {
			n.stopOnError(err)
		}
		return entry != nil && entry.Epoch <= n.erasure.erasableEpoch
	}
	if !hasErasableEntry() {
		return
	}
	l := &lookup{publicKey: publicKey, requiredCount: 1, pin: n.stream.getPin().Checkpoint}
	l.done = func() { // The next sweep repeats a lookup that has failed, or that a replica has answered falsely.
		if l.pinnedOutcome == nil || !hasErasableEntry() || !n.followsPin(l) {
			return
		}
		descriptor := &l.pinnedOutcome.Descriptor
		if n.updateShares(func(t *sharestore.Transaction) error {
			return cmp.Or(t.PinEarlierGenerations(publicKey, descriptor), t.DeleteSuperseded(publicKey, descriptor.Generation))
		}) {
			n.epochs.reconcileEpochs()
		}
	}
	n.startLookup(l)
}
