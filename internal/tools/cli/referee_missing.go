package cli

import (
	"fmt"
	"slices"
	"strings"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func printMissingKeys(call *clientInvocation, missing *keyforgev1.ListMissingKeysResponse) error {
	return call.printMessage(missing, func() string {
		var text strings.Builder
		fmt.Fprintf(&text, "%d of %d operators responded. They hold %s that the replicas lack.\n",
			missing.GetRespondingOperatorCount(), missing.GetOperatorCount(),
			protocol.FormatCount(len(missing.GetKeys()), "key or reshare", "keys or reshares"))
		for _, key := range missing.GetKeys() {
			kind := "LOST KEY"
			if key.GetReshare() {
				kind = "lost reshare"
			}
			fmt.Fprintf(&text, "  %s  generation %d, ledger index %d, %d holders: %s\n", key.GetPublicKey(),
				key.GetGeneration(), key.GetLedgerIndex(), key.GetHolderCount(), kind)
		}
		if len(missing.GetClosedVaults()) > 0 {
			text.WriteString("The replicas lack the closings of these vaults; tenants must repeat those that the recovery " +
				"does not reinstate:\n")
		}
		for _, key := range missing.GetClosedVaults() {
			fmt.Fprintf(&text, "  %s  closed at ledger index %d\n", key.GetPublicKey(), key.GetLedgerIndex())
		}
		return text.String() + formatMissingRecords(missing) + formatCompleteness(missing)
	})
}

// checkRecordedBackup returns an error if operators may have erased secrets that the restored ledger needs.
func checkRecordedBackup(missing *keyforgev1.ListMissingKeysResponse, ledgerSize uint64) error {
	if missing.GetMissingBackupSize() == 0 {
		return nil
	}
	return fmt.Errorf("the replicas' %d ledger entries do not contain the latest recorded backup, which has %d. "+
		"Operators may have erased secrets since, so keys of this ledger may never sign. Restore that backup or a longer "+
		"one; if none survives, add --accept-erased-secrets to --accept-loss", ledgerSize, missing.GetMissingBackupSize())
}

// checkServingBranch returns an error unless enough operators confirm that the serving ledger needs no recovery.
func checkServingBranch(
	missing *keyforgev1.ListMissingKeysResponse, status *keyforgev1.GetStatusResponse, genesis *protocol.Genesis,
	flags *recoverFlags,
) error {
	requiredCount := computeRequiredResponseCount(missing, genesis, flags)
	// Before protocol version 4, operators keep no records, and a recovery does not wait for them either.
	hasEnoughResponses := protocol.Version(status.GetProtocolVersion()) < protocol.Version4 ||
		int(missing.GetRespondingOperatorCount()) >= requiredCount
	if hasEnoughResponses {
		return nil
	}
	return fmt.Errorf("the referee serves, but %s responded, expected at least %d to rule out that it lacks the entries "+
		"of another branch; start the operators, and repeat this command",
		protocol.FormatCount(missing.GetRespondingOperatorCount(), "operator", "operators"), requiredCount)
}

// computeMinimumResponseCount returns the number of responses of which one is honest.
func computeMinimumResponseCount(genesis *protocol.Genesis) int {
	return int(genesis.CommitteeSize-genesis.Threshold) + 1
}

// computeRequiredResponseCount returns the pool's quorum, or the count to which an override in flags lowers it.
func computeRequiredResponseCount(
	missing *keyforgev1.ListMissingKeysResponse, genesis *protocol.Genesis, flags *recoverFlags,
) int {
	poolSize := int(missing.GetOperatorCount())
	requiredCount := min(genesis.ComputePoolQuorum(poolSize), poolSize)
	if flags.acceptsErasedSecrets {
		requiredCount = 0
	} else if flags.acceptedResponseCount > 0 {
		requiredCount = min(requiredCount, int(flags.acceptedResponseCount))
	}
	return max(requiredCount, computeMinimumResponseCount(genesis))
}

// checkResponseCount returns an error if every operator that holds the record of the latest backup may be silent.
func checkResponseCount(
	missing *keyforgev1.ListMissingKeysResponse, genesis *protocol.Genesis, flags *recoverFlags,
) error {
	requiredCount := computeRequiredResponseCount(missing, genesis, flags)
	if int(missing.GetRespondingOperatorCount()) >= requiredCount {
		return nil
	}
	return fmt.Errorf("%s responded, expected at least %d to rule out that a longer backup was recorded; start the "+
		"operators, since the referee does not serve without them, or pass --accept-responses with at least %d",
		protocol.FormatCount(missing.GetRespondingOperatorCount(), "operator", "operators"), requiredCount,
		computeMinimumResponseCount(genesis))
}

// mergeMissingRecords adds the records that only other lists.
func mergeMissingRecords(missing, other *keyforgev1.ListMissingKeysResponse) {
	for _, lost := range other.GetRecords() {
		if !slices.ContainsFunc(missing.GetRecords(), func(listed *keyforgev1.MissingRecord) bool {
			return listed.GetTime() == lost.GetTime() && listed.GetDescription() == lost.GetDescription()
		}) {
			missing.Records = append(missing.Records, lost)
		}
	}
}

func formatMissingRecords(missing *keyforgev1.ListMissingKeysResponse) string {
	if missing.GetServing() {
		return formatRecordList("These records were not reinstated; repeat those that still apply", missing.GetRecords())
	}
	var current, abandoned []*keyforgev1.MissingRecord
	for _, lost := range missing.GetRecords() {
		if lost.GetAbandoned() {
			abandoned = append(abandoned, lost)
		} else {
			current = append(current, lost)
		}
	}
	return formatRecordList("The operators return these records, which the recovery reinstates", current) +
		formatRecordList("An earlier recovery lost these records; this one may omit some, and lists those afterwards",
			abandoned)
}

func formatRecordList(heading string, records []*keyforgev1.MissingRecord) string {
	if len(records) == 0 {
		return ""
	}
	var text strings.Builder
	for _, lost := range records {
		fmt.Fprintf(&text, "  %s  %s\n", lost.GetTime(), lost.GetDescription())
	}
	return heading + ":\n" + text.String()
}

func formatCompleteness(missing *keyforgev1.ListMissingKeysResponse) string {
	if missing.GetComplete() {
		return "The list is complete.\n"
	}
	text := "The list may be incomplete:\n"
	if silent := missing.GetSilentOperators(); len(silent) > 0 {
		text += fmt.Sprintf("  No response from %s. Start them, or raise --timeout.\n", protocol.FormatNames(silent))
	}
	if count := missing.GetUnconfirmedKeyCount(); count > 0 {
		text += fmt.Sprintf("  Too few holders report %s to rule out a lie, or the replica cannot complete their shares.\n",
			protocol.FormatCount(count, "more key", "more keys"))
	}
	if missing.GetMayOmitOperators() {
		text += "  Operators that were admitted after a backup, and before protocol version 4, cannot report their keys.\n"
	}
	if missing.GetTruncated() {
		text += "  It has reached its size limit. `keyforge key reconcile` finds all lost keys of a tenant.\n"
	}
	return text
}
