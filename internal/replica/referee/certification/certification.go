// Package certification collects the replicas' signatures of checkpoints.
//
// A replica signs only entries that it has synced and knows to be witnessed. It signs each witnessed size that it
// reaches, and the sizes that its peers sign, because replicas can skip different ones.
package certification

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	retryInterval  = 250 * time.Millisecond
	requestTimeout = 2 * time.Second
	// maxSignatureCount bounds the signatures that are kept per replica. It covers seconds of commits.
	maxSignatureCount = 512
)

// signatureList holds one replica's signatures with the largest sizes, in ascending order.
type signatureList []*message.CheckpointSignature

func (l signatureList) searchSize(size uint64) (position int, found bool) {
	return slices.BinarySearchFunc(l, size, func(m *message.CheckpointSignature, size uint64) int {
		return cmp.Compare(m.Size, size)
	})
}

func (l signatureList) findSignature(size uint64) *message.CheckpointSignature {
	if position, found := l.searchSize(size); found {
		return l[position]
	}
	return nil
}

// findLargestSize returns the largest signed size up to limit, or 0.
func (l signatureList) findLargestSize(limit uint64) uint64 {
	if position, _ := l.searchSize(limit + 1); position > 0 {
		return l[position-1].Size
	}
	return 0
}

// repeatLargest returns the last signature, with a request for the receiver's.
func (l signatureList) repeatLargest() *message.CheckpointSignature {
	repeated := *l[len(l)-1]
	repeated.IsRepeated = true
	return &repeated
}

func (l *signatureList) putSignature(signed *message.CheckpointSignature) {
	position, found := l.searchSize(signed.Size)
	if found {
		(*l)[position] = signed
		return
	}
	*l = slices.Insert(*l, position, signed)
	if len(*l) > maxSignatureCount {
		*l = (*l)[1:]
	}
}

type request struct {
	machine.CertificationRequested
	deadline time.Duration
}

type collector struct {
	*Context
	// syncedSize is the durable size of the ledger, and witnessedSize that of the last machine.LedgerWitnessed.
	syncedSize, witnessedSize uint64
	// unsyncedSizes holds the witnessed sizes that exceed syncedSize, in ascending order.
	unsyncedSizes []uint64
	// signatures is indexed by signer. They are verified only when a checkpoint needs them.
	signatures [protocol.RefereeCount]signatureList
	// comparisons is indexed by signer.
	comparisons           [protocol.RefereeCount]comparison
	isComparisonScheduled bool
	// relayed holds, by sender, an unverified checkpoint that exceeds syncedSize, or nil.
	relayed [protocol.RefereeCount]*record.Checkpoint
	// logByQuorum holds the largest log with at least that many signatures, or nil.
	logByQuorum [protocol.RefereeCount + 1]*ledger.CertifiedLog
	// authorityNumber is that of the keys in logByQuorum.
	authorityNumber  uint32
	requests         []request
	isRetryScheduled bool
}

// Start starts the machine of every replica.
func Start(context *Context) {
	c := &collector{Context: context}
	machine.HandleEvent(context, func(event machine.LedgerReplaced) {
		c.syncedSize, c.signatures[c.ReplicaIndex] = event.Size, nil
		c.witnessedSize, c.unsyncedSizes = 0, nil
		clear(c.logByQuorum[:])
		for signer := range c.comparisons {
			c.resetComparison(signer)
		}
	})
	machine.HandleEvent(context, c.handleDisconnect)
	machine.HandleEvent(context, func(machine.LeadershipChanged) {
		c.signDueSizes()
		c.signSize(c.getSignableSize())
		c.sendUnsignedRoot()
	})
	machine.HandleEvent(context, c.handleConnect)
	machine.HandleEvent(context, c.handleCommit)
	machine.HandleEvent(context, c.handleSync)
	machine.HandleEvent(context, c.handleWitnessed)
	machine.HandleEvent(context, c.addProblems)
	machine.HandleEvent(context, func(report *status.Replica) { report.UncertifiedCount = c.countUncertified() })
	machine.HandleEvent(context, func(query *machine.MetricsQuery) {
		query.AddSample("referee_uncertified_entries", "Ledger entries that fewer than three replicas have signed.",
			c.countUncertified())
	})
	machine.HandleEvent(context, c.handleRequest)
	machine.HandleMessage(context, machine.RoleReplica, c.handleSignature)
	machine.HandleMessage(context, machine.RoleReplica, c.handleComparison)
	machine.HandleMessage(context, machine.RoleReplica, c.relayCheckpoint)
	machine.HandleMessage(context, machine.RoleReplica, c.handleRelayedCheckpoint)
	machine.HandleStop(context, func() {
		for _, r := range c.requests {
			c.Defer(func() { r.Done(nil, refusal.New(refusal.NoQuorum, "the replica is stopping")) })
		}
	})
}

// handleConnect repeats the largest signature, from which a replica learns whether its ledger is stale or differs.
func (c *collector) handleConnect(peer machine.Connected) {
	if own := c.signatures[c.ReplicaIndex]; peer.Role == machine.RoleReplica && len(own) > 0 {
		c.Send(peer.Key, own.repeatLargest())
	}
}

func (c *collector) handleCommit(machine.Committed) {
	if number := c.GetView().GetAuthority().Number; number != c.authorityNumber {
		c.authorityNumber = number
		clear(c.logByQuorum[:])
	}
}

func (c *collector) handleSync(event machine.LedgerSynced) {
	c.syncedSize = event.Size
	c.signDueSizes()
	c.comparePendingRoots()
	c.adoptRelayedCheckpoints()
}

func (c *collector) handleWitnessed(event machine.LedgerWitnessed) {
	if event.Size < c.witnessedSize {
		c.unsyncedSizes = nil
	}
	c.witnessedSize, c.unsyncedSizes = event.Size, append(c.unsyncedSizes, event.Size)
	c.signDueSizes()
	c.adoptRelayedCheckpoints()
}

// signDueSizes signs the largest witnessed size that is synced, each peer's largest signable size, and the signable
// size if a request needs more.
func (c *collector) signDueSizes() {
	size := c.getSignableSize()
	if syncedCount, _ := slices.BinarySearch(c.unsyncedSizes, size+1); syncedCount > 0 {
		c.signSize(c.unsyncedSizes[syncedCount-1])
		c.unsyncedSizes = c.unsyncedSizes[syncedCount:]
	}
	for signer := range c.signatures {
		c.signSize(c.signatures[signer].findLargestSize(size))
	}
	signedSize := c.signatures[c.ReplicaIndex].findLargestSize(size)
	if signedSize == 0 ||
		slices.ContainsFunc(c.requests, func(r request) bool { return r.Size > signedSize && r.Size <= size }) {
		c.signSize(size)
	}
}

func (c *collector) getSignableSize() uint64 { return min(c.syncedSize, c.witnessedSize) }

// hasSynced requires that the replica has synced size entries and knows a leader, which implies that it has rejoined:
// an old or restored disk vouches for nothing.
func (c *collector) hasSynced(size uint64) bool {
	_, hasLeader := c.GetLeader()
	return hasLeader && size > 0 && size <= c.syncedSize
}

func (c *collector) canSignSize(size uint64) bool {
	return c.hasSynced(size) && size <= c.witnessedSize
}

func (c *collector) signSize(size uint64) {
	own, view := &c.signatures[c.ReplicaIndex], c.GetView()
	if own.findSignature(size) != nil || len(*own) == maxSignatureCount && size < (*own)[0].Size || !c.canSignSize(size) {
		return
	}
	checkpoint, err := view.ComputePrefixCheckpoint(size)
	if err != nil {
		c.ReportFailure(err)
		return
	}
	signed := c.signCheckpoint(checkpoint)
	own.putSignature(signed)
	sendToPeers(c.Context, signed)
	c.assembleCheckpoints(size)
}

func (c *collector) signCheckpoint(checkpoint *record.Checkpoint) *message.CheckpointSignature {
	if checkpoint.Size > c.getSignableSize() {
		panic(fmt.Sprintf("signing a checkpoint of size %d, but %d entries are synced and %d are witnessed",
			checkpoint.Size, c.syncedSize, c.witnessedSize))
	}
	return &message.CheckpointSignature{Size: checkpoint.Size, Root: checkpoint.Root,
		Signature: c.SigningKey.Sign(checkpoint.ComputeDigest(c.Genesis.ClusterID))}
}

func sendToPeers(c *Context, sent message.Message) {
	for index, party := range c.Genesis.Referees {
		if index != c.ReplicaIndex {
			c.Send(party.Key, sent)
		}
	}
}

func (c *collector) handleSignature(from machine.Peer, signed *message.CheckpointSignature) {
	if from.Index == c.ReplicaIndex {
		return
	}
	c.signatures[from.Index].putSignature(signed)
	own := c.signatures[c.ReplicaIndex].findSignature(signed.Size)
	if own == nil {
		c.signSize(signed.Size)
	} else {
		if signed.IsRepeated {
			c.Send(from.Key, own)
		}
		c.assembleCheckpoints(signed.Size)
	}
	c.compareSignedRoot(from.Index, signed)
}

func (c *collector) isCertified(size uint64, quorum int) bool {
	return c.logByQuorum[quorum] != nil && c.logByQuorum[quorum].GetSize() >= size
}

// assembleCheckpoints certifies a size that the replica has signed, for each quorum that is in demand.
func (c *collector) assembleCheckpoints(size uint64) {
	for quorum := record.CertificationQuorum; quorum <= protocol.RefereeCount; quorum++ {
		if c.isCertified(size, quorum) || quorum > record.CertificationQuorum &&
			!slices.ContainsFunc(c.requests, func(r request) bool { return r.Quorum == quorum }) {
			continue
		}
		checkpoint := c.collectSignatures(size, quorum)
		if checkpoint == nil {
			return
		}
		c.setCertifiedLog(quorum, c.GetView().AttachCheckpoint(checkpoint))
	}
}

func (c *collector) setCertifiedLog(quorum int, log *ledger.CertifiedLog) {
	c.logByQuorum[quorum] = log
	if quorum == record.CertificationQuorum {
		c.Publish(machine.LedgerCertified{Size: log.GetSize()})
	}
	c.completeRequests()
}

// collectSignatures returns nil unless quorum replicas have validly signed the local root of size.
func (c *collector) collectSignatures(size uint64, quorum int) *validity.CertifiedCheckpoint {
	candidate := record.Checkpoint{Size: size, Root: c.signatures[c.ReplicaIndex].findSignature(size).Root}
	for signer, list := range c.signatures {
		if signed := list.findSignature(size); signed != nil && signed.Root == candidate.Root {
			candidate.Approvals = append(candidate.Approvals,
				protocol.Approval{Signer: uint8(signer), Signature: signed.Signature})
		}
	}
	return validity.AssembleCheckpoint(c.GetView(), candidate, quorum)
}

func (c *collector) handleRequest(event machine.CertificationRequested) {
	event.Quorum = max(event.Quorum, record.CertificationQuorum)
	if log := c.logByQuorum[event.Quorum]; c.isCertified(event.Size, event.Quorum) {
		c.Defer(func() { event.Done(log, nil) })
		return
	}
	c.requests = append(c.requests, request{event, c.Now() + requestTimeout})
	if signedSize := c.signatures[c.ReplicaIndex].findLargestSize(c.syncedSize); signedSize < max(event.Size, 1) {
		c.signSize(c.getSignableSize())
	} else if event.Quorum > record.CertificationQuorum {
		c.assembleCheckpoints(signedSize)
	}
	c.scheduleRetry()
}

func (c *collector) completeRequests() {
	c.requests = slices.DeleteFunc(c.requests, func(r request) bool {
		switch log := c.logByQuorum[r.Quorum]; {
		case c.isCertified(r.Size, r.Quorum):
			c.Defer(func() { r.Done(log, nil) })
		case c.Now() >= r.deadline:
			err := c.explainTimeout(r)
			c.Defer(func() { r.Done(nil, err) })
		default:
			return false
		}
		return true
	})
}

func (c *collector) explainTimeout(r request) error {
	if shortage := c.GetWitnessCondition().Shortage; shortage != nil && r.Size > c.witnessedSize && c.hasSynced(r.Size) {
		return shortage
	}
	return refusal.New(refusal.NoQuorum, "fewer than %d replicas signed a checkpoint of size %d within %v", r.Quorum,
		r.Size, requestTimeout)
}

func (c *collector) countUncertified() uint64 {
	size := c.GetView().GetSize()
	if log := c.logByQuorum[record.CertificationQuorum]; log != nil {
		return size - min(log.GetSize(), size)
	}
	return size
}

// scheduleRetry repeats the latest signature while a request is overdue, since messages can be lost.
func (c *collector) scheduleRetry() {
	if c.isRetryScheduled || len(c.requests) == 0 {
		return
	}
	c.isRetryScheduled = true
	oldestDeadline := c.requests[0].deadline
	c.Schedule(retryInterval, func() {
		c.isRetryScheduled = false
		if len(c.requests) > 0 && c.requests[0].deadline == oldestDeadline {
			c.repeatRoots()
			c.requestRelayedCheckpoint()
		}
		c.completeRequests()
		c.scheduleRetry()
	})
}
