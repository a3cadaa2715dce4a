package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// These limits keep a response below 4 MB.
	maxMissingKeyCount    = 1 << 15
	maxMissingRecordCount = 1 << 10
)

// Request is the event that starts a listing. Done runs once every connected operator has listed what it holds
// beyond the local ledger, or after Timeout.
type Request struct {
	Timeout time.Duration
	Done    func(*status.MissingKeys, error)
	// OmitsOpenSessions proves no offset of the ledger's open sessions, because they may continue.
	OmitsOpenSessions bool
	// AllowsStale omits the freshness check, because the caller compares the ledgers of three replicas itself.
	AllowsStale bool
}

type generation struct {
	publicKey string
	number    uint32
}

// listing merges the operators' inventories.
type listing struct {
	request  message.InventoryRequest
	deadline time.Duration
	done     func(*status.MissingKeys, error)
	awaited  map[signature.PublicKey]bool
	// omitsOpenSessions and allowsStale are those of the Request.
	omitsOpenSessions, allowsStale bool
	// responded holds the operators whose inventory has arrived.
	responded map[signature.PublicKey]bool
	// missingResponseCount counts the holders without an inventory at the end, including those that were told to leave.
	missingResponseCount uint32
	// proving holds the operators whose offsets are being computed.
	proving map[signature.PublicKey]bool
	// unproven holds the contexts of the pending shares that got no offset, and may belong to a lost key.
	unproven map[protocol.Digest]bool
	// holderCounts counts the operators that report each generation, by the ledger index that they report.
	holderCounts map[generation]map[uint64]uint32
	// abandonedCounts and pinnedSizes hold the reports of the operators that follow the ledger's branch.
	abandonedCounts map[generation]uint32
	pinnedSizes     []uint64
	// backupCounts counts, by root, the reports of a backup that follows the ledger's latest recovery, or a later one.
	backupCounts map[protocol.Digest]int
	result       status.MissingKeys
}

func (r *restorer) startListing(request Request) {
	if r.listing != nil {
		err := refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"an earlier request still waits for %s", protocol.FormatCount(len(r.listing.awaited), "operator", "operators"))
		r.Defer(func() { request.Done(nil, err) })
		return
	}
	if !r.isStopped() {
		r.collection = nil
	}
	r.updateCollection() // An operator's first page of records therefore precedes its inventory.
	r.listing = &listing{request: message.InventoryRequest{StartIndex: math.MaxUint64},
		deadline: r.Now() + request.Timeout, done: request.Done, omitsOpenSessions: request.OmitsOpenSessions,
		allowsStale: request.AllowsStale}
	r.requestInventories()
	r.schedulePoll()
}

// requestInventories starts the listing over if the returned recoveries call for a lower start index.
func (r *restorer) requestInventories() {
	startIndex, err := r.collection.findInventoryStart()
	if err != nil {
		r.ReportFailure(err)
	}
	if startIndex >= r.listing.request.StartIndex {
		return
	}
	l := &listing{request: message.InventoryRequest{StartIndex: startIndex}, deadline: r.listing.deadline,
		done: r.listing.done, omitsOpenSessions: r.listing.omitsOpenSessions, awaited: make(map[signature.PublicKey]bool),
		responded: make(map[signature.PublicKey]bool), proving: make(map[signature.PublicKey]bool),
		unproven: make(map[protocol.Digest]bool), holderCounts: make(map[generation]map[uint64]uint32),
		abandonedCounts: make(map[generation]uint32), backupCounts: make(map[protocol.Digest]int),
		allowsStale: r.listing.allowsStale}
	r.listing = l
	for _, member := range r.collection.listHolders() {
		if r.IsConnected(member.key) {
			l.awaited[member.key] = true
			r.sendInventoryRequest(member.key)
		}
	}
}

// sendInventoryRequest asks no removed operator for its branch, because it may run a release that cannot decode that.
func (r *restorer) sendInventoryRequest(operator signature.PublicKey) {
	view, request := r.GetView(), r.listing.request
	admitted := view.GetRegistry().FindOperatorByKey(operator)
	request.RequestsBranch = view.HasVersion5Rules() && (admitted == nil || !admitted.IsRemoved())
	r.Send(operator, &request)
}

// findListing returns the listing that awaits this response of operator, or nil. After a response to another request
// it repeats the current one, which the operator has ignored if it was busy.
func (r *restorer) findListing(operator signature.PublicKey, request message.InventoryRequest) *listing {
	l := r.listing
	if l == nil || !l.awaited[operator] {
		return nil
	}
	if request.StartIndex != l.request.StartIndex {
		r.sendInventoryRequest(operator)
		return nil
	}
	return l
}

func (r *restorer) addInventory(from machine.Peer, inventory *message.Inventory) {
	l := r.findListing(from.Key, inventory.Request)
	if l == nil {
		return
	}
	delete(l.awaited, from.Key)
	l.responded[from.Key] = true
	l.result.IsTruncated = l.result.IsTruncated || len(inventory.Entries) == message.MaxInventoryCount
	isAbandoned := make(map[uint32]bool)
	branch, restartTerm := inventory.Branch, r.GetView().GetLatestRecovery().RestartTerm
	if branch != nil && branch.BackupRestartTerm >= restartTerm {
		l.backupCounts[branch.BackupRoot]++
	}
	if branch != nil && branch.RestartTerm == restartTerm {
		l.pinnedSizes = append(l.pinnedSizes, branch.PinnedSize)
		for _, index := range branch.AbandonedIndices {
			isAbandoned[index] = true
		}
	}
	isCounted := make(map[generation]bool)
	for index, entry := range inventory.Entries {
		reported := generation{entry.PublicKey, entry.Generation}
		if isCounted[reported] {
			continue
		}
		isCounted[reported] = true
		if l.holderCounts[reported] == nil {
			l.holderCounts[reported] = make(map[uint64]uint32)
		}
		l.holderCounts[reported][entry.LedgerIndex]++
		if isAbandoned[uint32(index)] {
			l.abandonedCounts[reported]++
		}
	}
}

func (r *restorer) finishListingIfComplete() {
	if r.listing == nil {
		return
	}
	r.requestInventories()
	l := r.listing
	isAwaited := func(member poolMember) bool {
		return r.IsConnected(member.key) && (l.awaited[member.key] || r.collection.isReceiving(member.key))
	}
	if r.Now() < l.deadline && slices.ContainsFunc(r.collection.listHolders(), isAwaited) {
		return
	}
	r.listing = nil
	for _, member := range r.collection.listPool() {
		if l.responded[member.key] && !r.collection.isReceiving(member.key) {
			l.result.RespondingOperatorCount++
		} else if member.isExpected {
			l.result.SilentOperators = append(l.result.SilentOperators, member.name)
		}
	}
	for _, holder := range r.collection.listHolders() {
		if !l.responded[holder.key] {
			l.missingResponseCount++
		}
	}
	l.result.OperatorCount = l.result.RespondingOperatorCount + uint32(len(l.result.SilentOperators))
	l.result.UnconfirmedKeyCount = uint32(len(l.unproven))
	_, hasLeader := r.GetLeader()
	l.result.IsServing = hasLeader && r.pending == nil
	l.result.LatestRestartTerm = r.findLatestRestartTerm()
	collected, records := r.collection, r.collection.listRecords()
	slices.Sort(l.pinnedSizes)
	if index := len(l.pinnedSizes) - 1 - int(r.Genesis.CommitteeSize-r.Genesis.Threshold); index >= 0 {
		l.result.SeenLedgerSize = l.pinnedSizes[index]
	}
	compareUnlessStale := func(err error) {
		if err != nil {
			r.Defer(func() { l.done(nil, err) })
		} else {
			r.compareListing(l, collected, records)
		}
	}
	// Operators hold only certified entries, so either check covers all that they have reported from this branch.
	switch {
	case l.result.IsServing:
		r.RequestReadBarrier(compareUnlessStale)
	case l.allowsStale || r.IsQuorumRejoining():
		// Administrators may continue from any ledger, and need to see what that one lacks.
		r.compareListing(l, collected, records)
	default:
		r.RequestFreshnessCheck(compareUnlessStale)
	}
}

// compareListing ends l with the reported entries that the local ledger lacks.
func (r *restorer) compareListing(l *listing, collected *collection, records []*returnedRecord) {
	view := r.GetView()
	isAbandoned, err := collected.findAbandonedRecords()
	var backupErr, gapErr error
	l.result.MissingBackupSize, backupErr = collected.findMissingBackupSize(l.backupCounts)
	l.result.MayOmitOperators, gapErr = collected.mayOmitOperators()
	r.Offload(func() {
		err = errors.Join(err, backupErr, gapErr, l.addMissingKeys(view, records, isAbandoned),
			l.addMissingRecords(view, records, isAbandoned))
	}, func() {
		if err != nil {
			r.ReportFailure(err)
		}
		r.Defer(func() { l.done(&l.result, err) })
	})
}

// addMissingKeys adds the generations and closings that the ledger lacks. A key whose outcome reached no operator has
// ledger index 0, and is listed last.
func (l *listing) addMissingKeys(view Ledger, records []*returnedRecord, isAbandoned map[protocol.Digest]bool) error {
	isCurrentByClosing := l.addCertifiedClosings(records, isAbandoned)
	// At most this many operators may report one key falsely.
	faultLimit := uint32(view.GetGenesis().CommitteeSize - view.GetGenesis().Threshold)
	var keys, unconfirmed []status.MissingKey
	isListed := make(map[string]bool)
	for reported, counts := range l.holderCounts {
		key := status.MissingKey{InventoryEntry: message.InventoryEntry{PublicKey: reported.publicKey,
			Generation: reported.number}}
		for _, ledgerIndex := range slices.Sorted(maps.Keys(counts)) {
			key.HolderCount += counts[ledgerIndex]
			if key.LedgerIndex == 0 || counts[ledgerIndex] > counts[key.LedgerIndex] {
				key.LedgerIndex = ledgerIndex
			}
		}
		vault, err := view.FindVaultByPublicKey([]byte(reported.publicKey))
		if err != nil && !errors.Is(err, ledger.ErrNotFound) {
			return err
		}
		isCurrent, isCertified := isCurrentByClosing[reported]
		key.IsReshare = err == nil
		key.IsAbandoned = l.abandonedCounts[reported] > faultLimit || isCertified && !isCurrent
		isMissing := !key.IsReshare || isMissingFromVault(vault, reported.number)
		switch {
		case isMissing && (key.HolderCount > faultLimit || isCertified):
			keys, isListed[key.PublicKey] = append(keys, key), true
		case isMissing && key.IsReshare && reported.number == message.ClosingGeneration:
			l.result.UnconfirmedKeyCount++
		case isMissing && (key.LedgerIndex > 0 && !key.IsReshare || key.HolderCount+l.missingResponseCount > faultLimit):
			unconfirmed = append(unconfirmed, key)
		}
	}
	for _, key := range unconfirmed {
		if !isListed[key.PublicKey] { // A few holders can still have a superseded generation of a listed key.
			l.result.UnconfirmedKeyCount++
		}
	}
	slices.SortFunc(keys, func(a, b status.MissingKey) int {
		return cmp.Or(cmp.Compare(a.LedgerIndex-1, b.LedgerIndex-1), cmp.Compare(a.PublicKey, b.PublicKey),
			cmp.Compare(a.Generation, b.Generation))
	})
	l.result.IsTruncated = l.result.IsTruncated || len(keys) > maxMissingKeyCount
	for _, key := range keys[:min(len(keys), maxMissingKeyCount)] {
		if key.Generation == message.ClosingGeneration {
			l.result.Closings = append(l.result.Closings, key)
		} else {
			l.result.Keys = append(l.result.Keys, key)
		}
	}
	return nil
}

// addCertifiedClosings adds the closings among records to holderCounts. They need no report. The result says of each
// whether it has a record that is not abandoned.
func (l *listing) addCertifiedClosings(
	records []*returnedRecord, isAbandoned map[protocol.Digest]bool,
) map[generation]bool {
	isCurrent := make(map[generation]bool)
	for _, returned := range records {
		if publicKey := record.GetClosedKey(returned.Body); publicKey != nil {
			closing := generation{string(publicKey), message.ClosingGeneration}
			isCurrent[closing] = isCurrent[closing] || !isAbandoned[returned.digest]
			if l.holderCounts[closing] == nil {
				l.holderCounts[closing] = map[uint64]uint32{returned.index: 0}
			}
		}
	}
	return isCurrent
}

func isMissingFromVault(vault *ledger.Vault, generationNumber uint32) bool {
	if generationNumber == message.ClosingGeneration {
		return vault.Closing.State != ledger.VaultClosed
	}
	return len(vault.Generations) <= int(generationNumber)
}

// addMissingRecords adds the returned records that the ledger lacks, except for closings, and for the epochs that
// accompany admissions.
func (l *listing) addMissingRecords(
	view Ledger, records []*returnedRecord, isAbandoned map[protocol.Digest]bool,
) error {
	isMissing := make(map[protocol.Digest]bool)
	for _, returned := range records {
		_, isEpoch := returned.Body.(*record.RegisterEpoch)
		isMissing[returned.digest] = !isEpoch && record.GetClosedKey(returned.Body) == nil
		if signed, isAction := returned.Body.(*record.SignedAction); isAction { // The ledger may hold it with another time.
			isHeld, err := view.HasActionBefore(signed, view.GetSize())
			if err != nil {
				return err
			}
			isMissing[returned.digest] = !isHeld
		}
	}
	err := view.ScanRetainedEntries(0, func(retained *ledger.RetainedEntry) bool {
		delete(isMissing, retained.Digest)
		return len(isMissing) > 0
	})
	err = cmp.Or(err, deleteRecordedLinks(view, records, isMissing))
	for _, returned := range records {
		if !isMissing[returned.digest] {
			continue
		}
		if len(l.result.Records) == maxMissingRecordCount {
			l.result.IsTruncated = true
			break
		}
		l.result.Records = append(l.result.Records, status.MissingRecord{LedgerIndex: returned.index, Time: returned.Time,
			Description: describeRecord(returned), IsAbandoned: isAbandoned[returned.digest]})
	}
	return err
}

func describeRecord(returned *returnedRecord) string {
	switch body := returned.Body.(type) {
	case *record.SignedAction:
		return "the administrators " + body.Action.Describe()
	case *record.Admit:
		return "the administrators admitted operator " + body.Admission.Name
	case record.Conviction:
		return "the referee ejected the operator with key " + returned.culprit.String()
	case *record.RegisterEpoch:
		return fmt.Sprintf("operator %d registered epoch %d", body.Operator, body.Keys.Epoch)
	case *record.AdvanceClosing:
		return fmt.Sprintf("the vault of key %x was closed", body.PublicKey)
	case *record.Enroll:
		return fmt.Sprintf("tenant %s enrolled spending key %x", body.ID.Tenant, body.Credential.Key)
	case *record.ExtendChain:
		return fmt.Sprintf("tenant %s replaced its spending key with %x", body.Chain.Root.Tenant,
			body.Chain.GetHighestLink().SpendingKey)
	case *record.CancelEnrollment:
		return fmt.Sprintf("tenant %s canceled its enrollment %d", body.ID.Tenant, body.ID.Sequence)
	case *record.AdvanceEnrollment:
		return fmt.Sprintf("the delay of enrollment %d of tenant %s advanced", body.ID.Sequence, body.ID.Tenant)
	}
	return fmt.Sprintf("a record of type %T", returned.Body)
}
