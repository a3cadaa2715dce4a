package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// No listing proves that a serving ledger has no other branch. So "referee recover --source" succeeds on a serving
// referee only if it repeats a recovery of the same profile. See journal/bugs/fork-procedure-skips-recovery.md.

// maxReceiptSize exceeds the entry IDs of the longest listing.
const maxReceiptSize = 16 << 20

const reshareIDFormat = "reshare %s %d"

var errUnrecordedRecovery = errors.New("the referee serves, and this command has recorded no recovery. If the " +
	"replicas have rejoined by themselves after a fork, stop all five, copy their data directories, start at most two " +
	"on their disks and the others with empty ones, and repeat this command. If there was no fork since the last " +
	"recovery, nothing is to be done: omit --source to see the list")

// recoveryReceipt describes the last recovery with --source that a profile has sent.
type recoveryReceipt struct {
	Source      string    `json:"source"`
	RestartTerm uint64    `json:"restart_term"`
	Time        time.Time `json:"time"`
	// EntryIDs is the result of listEntryIDs for the loss that the administrators accepted.
	EntryIDs []string `json:"entry_ids"`
}

// listEntryIDs returns sorted IDs. The generations of a lost key share one, because a recovery can bring back an
// earlier generation.
func listEntryIDs(missing *keyforgev1.ListMissingKeysResponse) (entryIDs []string) {
	for _, key := range missing.GetKeys() {
		if key.GetReshare() {
			entryIDs = append(entryIDs, fmt.Sprintf(reshareIDFormat, key.GetPublicKey(), key.GetGeneration()))
		} else {
			entryIDs = append(entryIDs, "key "+key.GetPublicKey())
		}
	}
	for _, key := range missing.GetClosedVaults() {
		entryIDs = append(entryIDs, "closing "+key.GetPublicKey())
	}
	for _, lost := range missing.GetRecords() {
		entryIDs = append(entryIDs, "record "+lost.GetTime()+" "+lost.GetDescription())
	}
	slices.Sort(entryIDs)
	return entryIDs
}

// writeRecoveryReceipt only warns of a failure, which must not block a recovery.
func writeRecoveryReceipt(call *clientInvocation, receipt *recoveryReceipt) {
	content, encodingErr := json.Marshal(receipt)
	administrator, err := newAdminInvocation(call)
	if err = errors.Join(err, encodingErr); err == nil {
		err = fileio.ReplaceFile(administrator.receiptPath, content, 0o644)
	}
	if err != nil {
		fmt.Fprintln(call.stderr, "warning: a repetition with --source will fail once the referee serves:", err)
	}
}

// readRecoveryReceipt returns an empty receipt if path does not exist.
func readRecoveryReceipt(path string) (receipt recoveryReceipt, _ error) {
	content, err := fileio.ReadFile(path, maxReceiptSize)
	if err == nil {
		err = json.Unmarshal(content, &receipt)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return receipt, fmt.Errorf("read %s: %w", path, err)
	}
	return receipt, nil
}

// checkRepeatedRecovery returns an error unless a run with flags.source has nothing to add to the serving ledger.
func checkRepeatedRecovery(
	call *clientInvocation, flags *recoverFlags, missing *keyforgev1.ListMissingKeysResponse,
	status *keyforgev1.GetStatusResponse, statuses replicaStatuses,
) error {
	administrator, err := newAdminInvocation(call)
	if err != nil {
		return err
	}
	receipt, err := readRecoveryReceipt(administrator.receiptPath)
	if err != nil || !receipt.coversRequest(flags.source, time.Now(), missing, status) ||
		!receipt.coversProcesses(statuses) {
		return errors.Join(errUnrecordedRecovery, err)
	}
	return checkServingBranch(missing, status, administrator.genesis, flags)
}

// coversRequest reports whether the ledger holds the recovery of r, and lacks only what that has accepted.
func (r *recoveryReceipt) coversRequest(
	source string, now time.Time, missing *keyforgev1.ListMissingKeysResponse, status *keyforgev1.GetStatusResponse,
) bool {
	latestTerm := missing.GetLatestRestartTerm()
	if protocol.Version(status.GetProtocolVersion()) < protocol.Version4 { // The ledger records no recovery.
		latestTerm = status.GetTerm()
	}
	return r.Source == source && now.Sub(r.Time).Abs() <= recoveryValidity && r.RestartTerm <= latestTerm &&
		!slices.ContainsFunc(listEntryIDs(missing), func(entryID string) bool { return !r.coversEntry(entryID) })
}

// coversProcesses reports whether a quorum of the processes that accepted the recovery of r still run, and no replica
// reports a fork. A later fork can leave nothing to list, but its procedure restarts all five replicas.
func (r *recoveryReceipt) coversProcesses(statuses replicaStatuses) bool {
	isFork := func(problem *keyforgev1.Problem) bool { return problem.GetRemedy() == certification.ForkRemedy }
	processCount := 0
	for _, status := range statuses {
		if slices.ContainsFunc(status.GetProblems(), isFork) {
			return false
		}
		if status.GetAcceptedRestartTerm() >= r.RestartTerm {
			processCount++
		}
	}
	return processCount > protocol.RefereeCount/2
}

// coversEntry reports whether r has entryID or a later reshare of its key. A listing includes superseded reshares only
// after the recovery.
func (r *recoveryReceipt) coversEntry(entryID string) bool {
	prefix, generation := splitEntryID(entryID)
	index, _ := slices.BinarySearch(r.EntryIDs, prefix)
	for _, acceptedID := range r.EntryIDs[index:] {
		acceptedPrefix, acceptedGeneration := splitEntryID(acceptedID)
		if acceptedPrefix != prefix || acceptedGeneration >= generation {
			return acceptedPrefix == prefix
		}
	}
	return false
}

// splitEntryID separates the generation from the ID of a reshare. It returns any other ID whole.
func splitEntryID(entryID string) (prefix string, generation uint32) {
	var publicKey string
	if _, err := fmt.Sscanf(entryID, reshareIDFormat, &publicKey, &generation); err != nil {
		return entryID, 0
	}
	return entryID[:strings.LastIndex(entryID, " ")+1], generation
}
