package inventory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// pageTimeout is the time after which a request for a page is repeated.
	pageTimeout = 2 * time.Second
	// collectionTimeout is how long a recovery waits for the last operators, once a quorum has responded. It exceeds
	// the interval at which an operator redials a replica that has refused it.
	collectionTimeout = 3 * time.Second
)

// returnedRecord is a certified record that an operator has retained.
type returnedRecord struct {
	record.Record
	digest protocol.Digest
	// index is the lowest ledger index at which the record was certified. One that a recovery reinstated has several.
	index uint64
	// copies holds the verified entries, whose proofs show the record's branches.
	copies map[copyID]*record.CertifiedEntry
	// culprit is set for a verdict.
	culprit signature.PublicKey
}

// copyID distinguishes the certified entries of one record.
type copyID struct {
	index uint64
	root  protocol.Digest
}

func getCopyID(entry *record.CertifiedEntry) copyID {
	return copyID{entry.Index, entry.Checkpoint.Root}
}

// source is the progress of one operator.
type source struct {
	nextIndex uint64
	// startTime is that of the first request, and requestTime that of the latest.
	startTime, requestTime time.Duration
	// hasResponded stays false for an operator of a release that retains nothing.
	hasResponded, isVerifying, isComplete bool
	// restartTerm is the highest one of the recoveries that the operator has returned, or 0.
	restartTerm uint64
}

type receivedPage struct {
	*message.RetainedRecords
	operator signature.PublicKey
}

// collection gathers the retained records from ledger index startIndex on, from every operator.
type collection struct {
	*Context
	// restoredSize is that of the ledger whose missing records are collected. startIndex is lower if the operators have
	// followed a branch that leaves that ledger earlier.
	startIndex, restoredSize uint64
	// authorityNumber is that of the ledger at startIndex. Replica keys that were replaced by then certify nothing.
	authorityNumber uint32
	// authority is the latest one under which pages were verified. If the replica drops it, the collection restarts.
	authority *protocol.Authority
	startTime time.Duration
	records   map[protocol.Digest]*returnedRecord
	sources   map[signature.PublicKey]*source
	// includesErasedClosings is that of every request and accepted page.
	includesErasedClosings bool
	// isRegistrant caches the signature checks of findRegistrant.
	isRegistrant map[registrantID]bool
	// queue holds the unverified pages. They are verified one at a time, so that each record is verified once.
	queue []receivedPage
	// baseSize and overlapIndex are the results of findBaseSize and findOverlapIndex for the ledger whose first
	// restoredSize entries have restoredRoot.
	baseSize, overlapIndex uint64
	restoredRoot           protocol.Digest
}

func newCollection(c *Context, startIndex uint64) *collection {
	return &collection{Context: c, startIndex: startIndex, restoredSize: startIndex, startTime: c.Now(),
		authorityNumber: c.GetView().GetAuthorityAt(startIndex).Number, authority: c.Authority.GetAuthority(),
		records: make(map[protocol.Digest]*returnedRecord), sources: make(map[signature.PublicKey]*source),
		isRegistrant: make(map[registrantID]bool)}
}

// findBaseSize returns the size of the restored ledger without the aborts and reinstated kinds at its end. An
// interrupted recovery may have appended those, at other indices than the operators hold them and their successors.
func (c *collection) findBaseSize() (uint64, error) {
	view, size := c.GetView(), c.restoredSize
	if size <= 1 { // A replica with an empty disk cannot read tables.
		c.overlapIndex = size
		return size, nil
	}
	restored, err := view.ComputePrefixCheckpoint(size)
	if err != nil || restored.Root == c.restoredRoot {
		return c.baseSize, err
	}
	for ; size > 1; size-- {
		last, err := view.GetRecord(size - 1)
		if err != nil {
			return 0, err
		}
		if _, isAbort := last.Body.(*record.Abort); !isAbort && !record.IsReinstated(last.Body) {
			break
		}
	}
	if c.overlapIndex, err = findOverlapIndex(view, size); err != nil {
		return 0, err
	}
	c.baseSize, c.restoredRoot = size, restored.Root
	return size, nil
}

// findForkIndex returns the lowest of startIndex, overlapIndex, and the ledger sizes from which a recovery continued
// that the base lacks. The records after such a recovery can have any index from that size on.
func (c *collection) findForkIndex() (uint64, error) {
	view, forkIndex := c.GetView(), c.startIndex
	if view.GetSize() < c.restoredSize { // The replica is still copying that ledger.
		return forkIndex, nil
	}
	baseSize, err := c.findBaseSize()
	if err != nil {
		return 0, err
	}
	forkIndex = min(forkIndex, c.overlapIndex)
	for _, returned := range c.records {
		if recovery := record.GetRecovery(returned.Body); recovery != nil && recovery.Size < forkIndex {
			isRestored, err := view.HasActionBefore(returned.Body.(*record.SignedAction), baseSize)
			if err != nil {
				return 0, err
			}
			if !isRestored {
				forkIndex = recovery.Size
			}
		}
	}
	return forkIndex, nil
}

// restartFrom returns a collection that asks every operator again, from startIndex.
func (c *collection) restartFrom(startIndex uint64) *collection {
	next := newCollection(c.Context, startIndex)
	next.restoredSize, next.records = c.restoredSize, maps.Clone(c.records)
	next.includesErasedClosings = c.includesErasedClosings
	for operator, s := range c.sources {
		next.sources[operator] = &source{nextIndex: startIndex, startTime: c.Now(), requestTime: c.Now() - pageTimeout,
			hasResponded: s.hasResponded}
	}
	return next
}

// listRecordsByIndex returns the records to reinstate. Their order is meaningful only within one branch.
func (c *collection) listRecordsByIndex() []*returnedRecord {
	records := slices.SortedFunc(maps.Values(c.records), func(a, b *returnedRecord) int {
		return cmp.Or(cmp.Compare(a.index, b.index), slices.Compare(a.digest[:], b.digest[:]))
	})
	return slices.DeleteFunc(records, func(returned *returnedRecord) bool {
		return returned.index < c.startIndex || !record.IsReinstated(returned.Body)
	})
}

// poolMember is an operator of the ledger, or one with a returned admission.
type poolMember struct {
	name string
	key  signature.PublicKey
	// isExpected is false if the operator was told to leave, and may have stopped permanently, or has never started.
	isExpected bool
	// isQuorumMember disregards the returned records.
	isQuorumMember bool
}

// listPool omits the operators that the ledger has removed.
func (c *collection) listPool() (pool []poolMember) {
	registry := c.GetView().GetRegistry()
	keysByID := c.listOperatorKeys()
	for _, operator := range registry.Operators {
		if !operator.IsRemoved() {
			pool = append(pool, poolMember{operator.Name, operator.SigningKey, operator.Status == ledger.StatusActive,
				operator.IsQuorumMember(c.Genesis)})
		}
	}
	hasStarted := make(map[signature.PublicKey]bool)
	isRetired, isEjected := make(map[string]bool), make(map[signature.PublicKey]bool)
	for _, returned := range c.listRecordsByIndex() {
		switch body := returned.Body.(type) {
		case *record.RegisterEpoch:
			if id := c.findRegistrant(returned.digest, body, keysByID); int(id) < len(keysByID) {
				hasStarted[keysByID[id]] = true
			}
		case *record.Admit:
			if registry.FindOperatorByKey(body.Admission.SigningKey) == nil {
				keysByID = append(keysByID, body.Admission.SigningKey)
				pool = append(pool, poolMember{body.Admission.Name, body.Admission.SigningKey, true, false})
			}
		case *record.SignedAction:
			if retire, isRetire := body.Action.(*record.Retire); isRetire {
				isRetired[retire.Operator] = true
			}
		case record.Conviction:
			isEjected[returned.culprit] = true
		}
	}
	for index, member := range pool {
		pool[index].isExpected = member.isExpected && !isRetired[member.name] && !isEjected[member.key] &&
			(member.isQuorumMember || hasStarted[member.key] || c.IsConnected(member.key))
	}
	return pool
}

// listHolders adds the retired operators to listPool. One can hold a lost key, whose share only a listing completes.
func (c *collection) listHolders() []poolMember {
	holders := c.listPool()
	for _, operator := range c.GetView().GetRegistry().Operators {
		if operator.Status == ledger.StatusRetired {
			holders = append(holders, poolMember{name: operator.Name, key: operator.SigningKey})
		}
	}
	return holders
}

// sendRequests asks each connected operator that has not been asked, or whose page is overdue.
func (c *collection) sendRequests() {
	for _, member := range c.listPool() {
		s := c.sources[member.key]
		if !c.IsConnected(member.key) || s != nil && (s.isComplete || s.isVerifying || c.Now()-s.requestTime < pageTimeout) {
			continue
		}
		if s == nil {
			c.sources[member.key] = &source{nextIndex: c.startIndex, startTime: c.Now()}
		}
		c.requestPage(member.key)
	}
}

func (c *collection) requestPage(operator signature.PublicKey) {
	s := c.sources[operator]
	s.requestTime = c.Now()
	c.Send(operator, &message.RetainedRecordRequest{StartIndex: s.nextIndex,
		IncludesErasedClosings: c.includesErasedClosings})
}

func (c *collection) addPage(operator signature.PublicKey, page *message.RetainedRecords) {
	s := c.sources[operator]
	if s == nil || s.isComplete || s.isVerifying || page.StartIndex != s.nextIndex ||
		page.IncludesErasedClosings != c.includesErasedClosings {
		return
	}
	s.hasResponded, s.isVerifying = true, true
	c.queue = append(c.queue, receivedPage{page, operator})
	if len(c.queue) == 1 {
		c.verifyNextPage()
	}
}

// verifyNextPage skips invalid entries, and continues with the next page. An honest operator also returns the records
// of abandoned branches, which replaced replica keys may have certified.
func (c *collection) verifyNextPage() {
	page, authority, view := c.queue[0], c.Authority.GetAuthority(), c.GetView()
	if authority.Extends(c.authority) {
		c.authority = authority
	}
	var verified []*returnedRecord
	var restartTerm uint64
	c.Offload(func() { // Only this continuation writes c.records.
		for index := range page.Entries {
			entry := &page.Entries[index]
			restartTerm = max(restartTerm, decodeRestartTerm(entry))
			if c.isRedundant(view, entry) {
				continue
			}
			if returned := c.verifyEntry(authority, entry); returned != nil {
				verified = append(verified, returned)
			}
		}
	}, func() {
		for _, returned := range verified {
			if known := c.records[returned.digest]; known != nil { // It stays unchanged, because other tasks may read it.
				returned.index = min(returned.index, known.index)
				maps.Copy(returned.copies, known.copies)
			}
			c.records[returned.digest] = returned
			if admit, isAdmit := returned.Body.(*record.Admit); isAdmit {
				c.Publish(AdmissionReturned{SigningKey: admit.Admission.SigningKey})
			}
		}
		s := c.sources[page.operator]
		s.isVerifying, s.isComplete = false, !page.HasMore || page.GetNextIndex() <= s.nextIndex
		s.nextIndex = page.GetNextIndex()
		s.restartTerm = max(s.restartTerm, restartTerm)
		if !s.isComplete {
			c.requestPage(page.operator)
		}
		c.queue = c.queue[1:]
		if len(c.queue) > 0 {
			c.verifyNextPage()
		}
	})
}

// isRedundant reports whether the record of entry is collected, and either has this copy or is in view at its index.
func (c *collection) isRedundant(view Ledger, entry *record.CertifiedEntry) bool {
	known := c.records[record.ComputeEntryDigest(entry.Entry)]
	if known == nil {
		return false
	}
	isRedundant := known.copies[getCopyID(entry)] != nil
	if !isRedundant && entry.Index < view.GetRetentionEndIndex() && record.GetRecovery(known.Body) == nil {
		// After a read error the entry is verified.
		_ = view.ScanRetainedEntries(entry.Index, func(retained *ledger.RetainedEntry) bool {
			isRedundant = retained.Digest == known.digest
			return false
		})
	}
	return isRedundant
}

// verifyEntry returns nil unless the entry is certified, by any replica keys since startIndex, and of a kind that
// operators return. The ledger checks the record's own signatures when it is proposed.
func (c *collection) verifyEntry(latest *protocol.Authority, entry *record.CertifiedEntry) *returnedRecord {
	var certified *validity.Certified[record.Body]
	latest.FindLatest(func(authority *protocol.Authority) bool {
		if authority.Number >= c.authorityNumber {
			certified, _ = validity.VerifyCertified[record.Body](authority, entry, record.CertificationQuorum)
		}
		return certified != nil
	})
	if certified == nil {
		return nil
	}
	body := certified.GetBody()
	_, isBackup := body.(*record.Backup)
	if !isBackup && record.GetRecovery(body) == nil && (entry.Index < c.startIndex || !record.IsReinstated(body)) {
		return nil
	}
	returned := &returnedRecord{Record: record.Record{Time: certified.GetTime(), Body: body},
		digest: record.ComputeEntryDigest(entry.Entry), index: entry.Index,
		copies: map[copyID]*record.CertifiedEntry{getCopyID(entry): new(*entry)}}
	if conviction, isConviction := returned.Body.(record.Conviction); isConviction {
		verdict, err := conviction.GetProof().Judge()
		if err != nil {
			return nil
		}
		returned.culprit = verdict.Culprit.SigningKey
	}
	return returned
}

// isReceiving reports whether an operator has sent a page, but not its last one.
func (c *collection) isReceiving(operator signature.PublicKey) bool {
	s := c.sources[operator]
	return s != nil && s.hasResponded && !s.isComplete
}

// isBeforeVersion4 reports whether neither the ledger nor its lost part has selected protocol version 4.
func (c *collection) isBeforeVersion4() bool {
	return !c.GetView().HasVersion4Rules() && len(c.records) == 0 && len(c.queue) == 0
}
