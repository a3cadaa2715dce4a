package outcomes

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// A receipt is late after minQueryDelay, or busyQueryDelay in a busy cluster, besides the streams' pauses and the
	// distance. Queries are repeated at doubling intervals of up to maxQueryDelay.
	minQueryDelay  = 100 * time.Millisecond
	busyQueryDelay = 500 * time.Millisecond
	maxQueryDelay  = 5 * time.Second
	// readTimeout is how long one key can delay reads, from the first of them. Otherwise a committee that has failed would
	// block every listing of its tenant.
	readTimeout = 2 * time.Second
	// vouchingPeerCount replicas include an honest one. Their receipts serve a replica that lacks links to the members.
	vouchingPeerCount = 2
	// maxUnstoredKeyCount bounds the memory of a replica that receives no receipts.
	maxUnstoredKeyCount = 1 << 14
	// maxEarlyReceiptCount bounds an operator's indices that are ahead of the replica's ledger.
	maxEarlyReceiptCount = 4 * message.MaxStorageKeyCount
)

// ShareStorageRequested calls Done once a threshold of members have synced their shares of each new key whose record
// has one of Indices, which must be certified. Other indices are ignored. See journal/stored-shares.md.
type ShareStorageRequested struct {
	Indices []uint64
	// IsRead limits the wait to readTimeout.
	IsRead bool
	Done   func(error)

	timer eventloop.Timer
	// missingCount is the number of keys that the request still waits for.
	missingCount int
}

// ShareStorageCanceled ends Request without a result.
type ShareStorageCanceled struct{ Request *ShareStorageRequested }

// storageTracker counts the receipts for the new keys that the replica has applied since it loaded its ledger.
type storageTracker struct {
	*Context
	// settledSize is read outside the loop. No request waits for an index below it.
	settledSize *atomic.Uint64
	// startIndex and size delimit the entries whose keys are either stored or in unstored.
	startIndex, size uint64
	unstored         map[uint64]*unstoredKey
	// order holds the keys of unstored by ledger index, and some stored ones.
	order []*unstoredKey
	early map[protocol.OperatorID][]uint64
}

type unstoredKey struct {
	message.IssuedKey
	members                 []record.EpochID
	storedBy, vouchingPeers protocol.IndexSet
	waiters                 []*ShareStorageRequested
	// readTimer is nil until a read waits, and isOverdue set once it has fired.
	readTimer eventloop.Timer
	isOverdue bool
}

// StartStorageTracker starts the machine of every replica that handles ShareStorageRequested. It keeps settledSize at a
// ledger size below which no request waits.
func StartStorageTracker(c *Context, settledSize *atomic.Uint64) {
	t := &storageTracker{Context: c, settledSize: settledSize}
	t.resetKeys(0)
	machine.HandleEvent(c, func(event machine.LedgerReplaced) { t.resetKeys(event.Size) })
	machine.HandleEvent(c, t.handleCommit)
	machine.HandleEvent(c, t.handleRequest)
	machine.HandleEvent(c, func(event ShareStorageCanceled) { t.cancelRequest(event.Request) })
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, receipt *message.ShareStorageReceipt) {
		t.handleMemberReceipt(from.Operator.ID, receipt)
	})
	machine.HandleWorkerMessage(c, t.handleRelayedReceipts)
	machine.HandleMessage(c, machine.RoleReplica, t.handlePeerReceipt)
	machine.HandleMessage(c, machine.RoleReplica, t.handleQuery)
	machine.HandleStop(c, func() { t.resetKeys(0) })
}

func (t *storageTracker) resetKeys(size uint64) {
	for _, key := range t.order {
		t.failWaiters(key)
	}
	t.startIndex, t.size, t.order = size, size, nil
	t.unstored, t.early = make(map[uint64]*unstoredKey), make(map[protocol.OperatorID][]uint64)
	t.settledSize.Store(size)
}

// IsNewKey reports whether result has issued the first generation of a key.
func IsNewKey(result *state.Result) bool {
	closed := result.ClosedSession
	return closed != nil && closed.State.IsIssued() && len(closed.PreviousMembers) == 0
}

func (t *storageTracker) handleCommit(event machine.Committed) {
	for index := range event.Results {
		result := &event.Results[index]
		t.size = result.Index + 1
		issue, isIssue := result.Command.Body.(*record.Issue)
		if !isIssue || !IsNewKey(result) {
			continue
		}
		key := &unstoredKey{members: result.ClosedSession.Members,
			IssuedKey: message.IssuedKey{Index: result.Index, PublicKey: bytes.Clone(issue.Key.PublicKey)}}
		t.unstored[key.Index], t.order = key, append(t.order, key)
		for _, member := range key.members {
			if slices.Contains(t.early[member.Operator], key.Index) {
				t.recordMember(key, member.Operator)
			}
		}
	}
	t.trimKeys()
}

// trimKeys drops the leading keys that are stored or exceed the limit, and updates settledSize.
func (t *storageTracker) trimKeys() {
	if len(t.order) > 2*maxUnstoredKeyCount {
		t.order = slices.DeleteFunc(t.order, func(key *unstoredKey) bool { return t.unstored[key.Index] == nil })
	}
	for ; len(t.order) > 0; t.order[0], t.order = nil, t.order[1:] {
		oldest := t.order[0]
		if t.unstored[oldest.Index] == nil {
			continue
		} else if len(t.unstored) <= maxUnstoredKeyCount {
			t.settledSize.Store(oldest.Index)
			return
		}
		t.failWaiters(oldest)
		delete(t.unstored, oldest.Index)
		t.startIndex = oldest.Index + 1
	}
	t.settledSize.Store(t.size)
}

func (t *storageTracker) handleRelayedReceipts(_ machine.Peer, relayed *message.RelayedStorageReceipts) {
	for index := range relayed.Receipts {
		receipt := &relayed.Receipts[index]
		if operator := t.GetView().GetRegistry().FindOperatorByKey(receipt.Operator); operator != nil {
			t.handleMemberReceipt(operator.ID, &receipt.ShareStorageReceipt)
		}
	}
}

func (t *storageTracker) handleMemberReceipt(id protocol.OperatorID, receipt *message.ShareStorageReceipt) {
	early := slices.DeleteFunc(t.early[id], func(index uint64) bool { return index < t.size })
	for _, index := range receipt.Indices {
		if key := t.unstored[index]; key != nil {
			t.recordMember(key, id)
		} else if index >= t.size && len(early) < maxEarlyReceiptCount {
			early = append(early, index)
		}
	}
	t.early[id] = early
	t.trimKeys()
}

func (t *storageTracker) recordMember(key *unstoredKey, id protocol.OperatorID) {
	if member := state.FindMember(key.members, id); member != 0 {
		key.storedBy.Add(member)
	}
	if key.storedBy.Count() >= int(t.Genesis.Threshold) {
		t.markStored(key)
	}
}

func (t *storageTracker) handlePeerReceipt(from machine.Peer, receipt *message.ShareStorageReceipt) {
	for _, index := range receipt.Indices {
		if key := t.unstored[index]; key != nil {
			if key.vouchingPeers.Add(protocol.Index(from.Index + 1)); key.vouchingPeers.Count() >= vouchingPeerCount {
				t.markStored(key)
			}
		}
	}
	t.trimKeys()
}

func (t *storageTracker) handleQuery(from machine.Peer, query *message.ShareStorageQuery) {
	receipt := new(message.ShareStorageReceipt)
	for _, key := range query.Keys {
		if t.startIndex <= key.Index && key.Index < t.size && t.unstored[key.Index] == nil {
			receipt.Indices = append(receipt.Indices, key.Index)
		}
	}
	if len(receipt.Indices) > 0 {
		t.Send(from.Key, receipt)
	}
}

func (t *storageTracker) markStored(key *unstoredKey) {
	delete(t.unstored, key.Index)
	eventloop.StopTimer(key.readTimer)
	t.releaseWaiters(key, func(*ShareStorageRequested) bool { return true })
}

// releaseWaiters ends the wait for key of the selected requests.
func (t *storageTracker) releaseWaiters(key *unstoredKey, isSelected func(*ShareStorageRequested) bool) {
	key.waiters = slices.DeleteFunc(key.waiters, func(request *ShareStorageRequested) bool {
		if !isSelected(request) {
			return false
		}
		if request.missingCount--; request.missingCount == 0 {
			eventloop.StopTimer(request.timer)
			t.Respond(request.Done, nil)
		}
		return true
	})
}

func (t *storageTracker) failWaiters(key *unstoredKey) {
	for _, request := range slices.Clone(key.waiters) {
		t.cancelRequest(request)
		t.Respond(request.Done, refusal.New(refusal.NoQuorum, "the replica no longer tracks the key's shares"))
	}
}

func (t *storageTracker) cancelRequest(request *ShareStorageRequested) {
	eventloop.StopTimer(request.timer)
	for _, index := range request.Indices {
		if key := t.unstored[index]; key != nil {
			key.waiters = slices.DeleteFunc(key.waiters, func(other *ShareStorageRequested) bool { return other == request })
		}
	}
}

func (t *storageTracker) handleRequest(request *ShareStorageRequested) {
	for _, index := range request.Indices {
		key := t.unstored[index]
		if key == nil || request.IsRead && key.isOverdue {
			continue
		}
		key.waiters = append(key.waiters, request)
		request.missingCount++
		if request.IsRead && key.readTimer == nil {
			key.readTimer = t.Schedule(readTimeout, func() {
				key.isOverdue = true
				t.releaseWaiters(key, func(request *ShareStorageRequested) bool { return request.IsRead })
			})
		}
	}
	if request.missingCount == 0 {
		t.Respond(request.Done, nil)
		return
	}
	delay := minQueryDelay
	if t.IsBusy() {
		delay = busyQueryDelay
	}
	t.scheduleQueries(request, delay+t.computeNewKeyInterval()+2*t.GetDistance())
}

// scheduleQueries asks the other replicas, and each member that has sent no receipt.
func (t *storageTracker) scheduleQueries(request *ShareStorageRequested, delay time.Duration) {
	request.timer = t.Schedule(delay, func() {
		var keys []message.IssuedKey
		keysByMember := make(map[protocol.OperatorID][]message.IssuedKey)
		for _, index := range request.Indices {
			key := t.unstored[index]
			if key == nil {
				continue
			}
			keys = append(keys, key.IssuedKey)
			for offset, member := range key.members {
				if !key.storedBy.Contains(protocol.Index(offset + 1)) {
					keysByMember[member.Operator] = append(keysByMember[member.Operator], key.IssuedKey)
				}
			}
		}
		for index, replica := range t.Genesis.Referees {
			if index != t.ReplicaIndex {
				t.sendQueries(replica.Key, keys)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(keysByMember)) {
			t.sendQueries(t.GetView().GetRegistry().Operators[id].SigningKey, keysByMember[id])
		}
		t.scheduleQueries(request, min(2*delay, maxQueryDelay))
	})
}

func (t *storageTracker) sendQueries(to signature.PublicKey, keys []message.IssuedKey) {
	for chunk := range slices.Chunk(keys, message.MaxStorageKeyCount) {
		t.Send(to, &message.ShareStorageQuery{Keys: chunk})
	}
}
