package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxListingLag is the number of entries that the listing replica may lack. The list has room for those, so they
// displace no lost entry.
const maxListingLag = 256

// checkIntactDisks refuses the replicas of statuses if an operator or the profile has seen a certified entry that they
// all lack. Three replicas sync an entry before it is certified, so one of any three intact disks holds it.
// acceptsLoss overrides only the reports that an earlier recovery can explain, because the ledger will not record this
// one, and so suspends no creates.
func checkIntactDisks(ctx context.Context, call *clientInvocation, statuses replicaStatuses, acceptsLoss bool) error {
	endpoints := slices.SortedFunc(maps.Keys(statuses), func(a, b int) int {
		return cmp.Or(cmp.Compare(statuses[b].GetLedgerSize(), statuses[a].GetLedgerSize()), cmp.Compare(a, b))
	})
	for _, endpoint := range endpoints {
		if acceptsLoss && runsEarlierRelease(ctx, call, endpoint) {
			return fmt.Errorf("%s runs an earlier release, which refuses --intact with --accept-loss. Upgrade it, or run "+
				"`referee recover --intact` of that release, which does not check the disks", statuses[endpoint].GetReplica())
		}
	}
	longest, endpoint := statuses[endpoints[0]], chooseListingEndpoint(ctx, call, statuses, endpoints)
	missing, err := waitForMissingKeys(ctx, call, endpoint,
		func(ctx context.Context, endpoint int) (*keyforgev1.ListMissingKeysResponse, error) {
			return call.client.ListMissingKeysOfEndedSessions(ctx, endpoint, true)
		})
	if err != nil || missing.GetServing() {
		return err
	}
	ledgerSize, version := longest.GetLedgerSize(), protocol.Version(longest.GetProtocolVersion())
	deleteEntriesInRange(missing, statuses[endpoint].GetLedgerSize(), ledgerSize)
	reportedSize, pinnedSize := findReportedSize(missing), call.client.GetPinnedSize()
	provenSize := findProvenSize(missing, version, pinnedSize)
	seenSize, remedy := provenSize, ""
	if !acceptsLoss && provenSize <= ledgerSize {
		seenSize, remedy = max(reportedSize, pinnedSize), ". Only if an earlier recovery has lost those entries, add "+
			"--accept-loss"
	}
	if seenSize > ledgerSize {
		if err := checkLongestLedger(ctx, call, statuses, ledgerSize); err != nil {
			return err
		}
		return cmp.Or(printMissingKeys(call, missing), fmt.Errorf("a named disk has lost writes: the longest ledger of "+
			"these replicas has %d entries, but operators or this profile have seen %d. Start the other replicas on their "+
			"disks, or use --from-backup%s", ledgerSize, seenSize, remedy))
	}
	if silent := missing.GetSilentOperators(); len(silent) > 0 {
		fmt.Fprintf(call.stderr, "warning: these operators did not confirm that the disks lack nothing: %s\n",
			strings.Join(silent, ", "))
	}
	return nil
}

// chooseListingEndpoint prefers an upgraded replica, because one of an earlier release reveals the offsets of open
// sessions. endpoints is sorted by descending ledger size.
func chooseListingEndpoint(ctx context.Context, call *clientInvocation, statuses replicaStatuses, endpoints []int) int {
	for _, endpoint := range endpoints {
		if statuses[endpoints[0]].GetLedgerSize()-statuses[endpoint].GetLedgerSize() > maxListingLag {
			break
		}
		if !runsEarlierRelease(ctx, call, endpoint) {
			return endpoint
		}
	}
	return endpoints[0]
}

// runsEarlierRelease reports whether the replica at endpoint lacks a method that 36c4681 did not have.
func runsEarlierRelease(ctx context.Context, call *clientInvocation, endpoint int) bool {
	probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	_, err := call.client.ListUnappliedEntries(probe, endpoint)
	return connect.CodeOf(err) == connect.CodeUnimplemented
}

// deleteEntriesInRange deletes the current branch's entries from startIndex on, and before endIndex, from missing.
func deleteEntriesInRange(missing *keyforgev1.ListMissingKeysResponse, startIndex, endIndex uint64) {
	isInRange := func(index uint64, isAbandoned bool) bool {
		return !isAbandoned && index >= startIndex && index < endIndex
	}
	isKeyInRange := func(key *keyforgev1.MissingKey) bool { return isInRange(key.GetLedgerIndex(), key.GetAbandoned()) }
	missing.Keys = slices.DeleteFunc(missing.GetKeys(), isKeyInRange)
	missing.ClosedVaults = slices.DeleteFunc(missing.GetClosedVaults(), isKeyInRange)
	missing.Records = slices.DeleteFunc(missing.GetRecords(), func(lost *keyforgev1.MissingRecord) bool {
		return isInRange(lost.GetLedgerIndex(), lost.GetAbandoned())
	})
}

// checkLongestLedger fails if a replica of statuses now has more than ledgerSize entries, and so may hold the listed
// ones. It replaces the listing replica's own check, which peers of an earlier release do not answer.
func checkLongestLedger(
	ctx context.Context, call *clientInvocation, statuses replicaStatuses, ledgerSize uint64,
) error {
	for endpoint, earlier := range statuses {
		probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
		status, err := call.client.GetReplicaStatus(probe, endpoint)
		cancel()
		if err != nil {
			return fmt.Errorf("read the ledger size of %s: %w", earlier.GetReplica(), err)
		}
		if status.GetLedgerSize() > ledgerSize {
			return fmt.Errorf("the ledger of %s has grown from %d to %d entries during the check; repeat the command unless "+
				"`keyforge status` shows that the referee serves", earlier.GetReplica(), earlier.GetLedgerSize(),
				status.GetLedgerSize())
		}
	}
	return nil
}

// findProvenSize returns the ledger size that the disks must have even with --accept-loss.
func findProvenSize(missing *keyforgev1.ListMissingKeysResponse, version protocol.Version, pinnedSize uint64) uint64 {
	switch {
	case version < protocol.Version4: // No record names an earlier recovery.
	case missing.GetLatestRestartTerm() == 0:
		return max(findReportedSize(missing), pinnedSize)
	case version >= protocol.Version5: // Operators mark what an earlier recovery has lost.
		return findReportedSize(missing)
	}
	return 0
}

// findReportedSize returns the ledger size that the listed entries require. It ignores a key with ledger index 0,
// which may never have been issued, and the entries of abandoned branches.
func findReportedSize(missing *keyforgev1.ListMissingKeysResponse) uint64 {
	size := missing.GetSeenLedgerSize()
	for _, key := range slices.Concat(missing.GetKeys(), missing.GetClosedVaults()) {
		if !key.GetAbandoned() {
			size = max(size, key.GetLedgerIndex()+1)
		}
	}
	for _, lost := range missing.GetRecords() {
		if !lost.GetAbandoned() {
			size = max(size, lost.GetLedgerIndex()+1)
		}
	}
	return size
}
