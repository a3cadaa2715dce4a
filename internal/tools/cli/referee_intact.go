package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// checkIntactDisks refuses the replicas of statuses if an operator or the profile has seen a certified entry that they
// all lack. Three replicas sync an entry before it is certified, so one of any three intact disks holds it.
func checkIntactDisks(ctx context.Context, call *clientInvocation, statuses replicaStatuses) error {
	endpoint := slices.MaxFunc(slices.Sorted(maps.Keys(statuses)), func(a, b int) int {
		return cmp.Compare(statuses[a].GetLedgerSize(), statuses[b].GetLedgerSize())
	})
	missing, err := waitForMissingKeys(ctx, call, endpoint, call.client.ListMissingKeysOfEndedSessions)
	if err != nil || missing.GetServing() {
		return err
	}
	ledgerSize := statuses[endpoint].GetLedgerSize()
	if seenSize := max(call.client.GetPinnedSize(), findReportedSize(missing)); seenSize > ledgerSize {
		return cmp.Or(printMissingKeys(call, missing), fmt.Errorf("a named disk has lost writes: the longest ledger of "+
			"these replicas has %d entries, but operators or this profile have seen %d. Start the other replicas on their "+
			"disks, or use --from-backup. Only if an earlier recovery has lost those entries, add --accept-loss",
			ledgerSize, seenSize))
	}
	if silent := missing.GetSilentOperators(); len(silent) > 0 {
		fmt.Fprintf(call.stderr, "warning: these operators did not confirm that the disks lack nothing: %s\n",
			strings.Join(silent, ", "))
	}
	return nil
}

// findReportedSize returns the ledger size that the listed entries require. It ignores a key with ledger index 0,
// which may never have been issued.
func findReportedSize(missing *keyforgev1.ListMissingKeysResponse) (size uint64) {
	for _, key := range slices.Concat(missing.GetKeys(), missing.GetClosedVaults()) {
		size = max(size, key.GetLedgerIndex()+1)
	}
	for _, lost := range missing.GetRecords() {
		size = max(size, lost.GetLedgerIndex()+1)
	}
	return size
}
