package cli

import (
	"errors"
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

// checkUnrecordedLoss returns an error if a serving ledger lacks certified entries whose loss no recovery has accepted.
// It considers keys only without an earlier recovery, because operators may not have marked those that one has lost.
func checkUnrecordedLoss(missing *keyforgev1.ListMissingKeysResponse, version protocol.Version) error {
	lacksRecord := slices.ContainsFunc(missing.GetRecords(), func(lost *keyforgev1.MissingRecord) bool {
		return !lost.GetAbandoned()
	})
	lacksKey := version >= protocol.Version4 && missing.GetLatestRestartTerm() == 0 &&
		slices.ContainsFunc(missing.GetKeys(), func(key *keyforgev1.MissingKey) bool { return key.GetLedgerIndex() > 0 })
	if !lacksRecord && !lacksKey {
		return nil
	}
	return errors.New("the replicas have rejoined by themselves, and serve without these entries of another branch; " +
		"stop all five, copy their data directories, start at most two on their disks and the others with empty ones, " +
		"and repeat this command")
}

// checkResponseCount returns an error if every operator that holds the record of the latest backup may be silent.
// An override lowers the quorum, but only so far that one response is honest.
func checkResponseCount(
	missing *keyforgev1.ListMissingKeysResponse, genesis *protocol.Genesis, flags *recoverFlags,
) error {
	poolSize, minimumCount := int(missing.GetOperatorCount()), int(genesis.CommitteeSize-genesis.Threshold)+1
	requiredCount := min(genesis.ComputePoolQuorum(poolSize), poolSize)
	if flags.acceptsErasedSecrets {
		requiredCount = 0
	} else if flags.acceptedResponseCount > 0 {
		requiredCount = min(requiredCount, int(flags.acceptedResponseCount))
	}
	requiredCount = max(requiredCount, minimumCount)
	if int(missing.GetRespondingOperatorCount()) >= requiredCount {
		return nil
	}
	return fmt.Errorf("%s responded, expected at least %d to rule out that a longer backup was recorded; start the "+
		"operators, since the referee does not serve without them, or pass --accept-responses with at least %d",
		protocol.FormatCount(missing.GetRespondingOperatorCount(), "operator", "operators"), requiredCount, minimumCount)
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
	var text strings.Builder
	switch {
	case len(missing.GetRecords()) == 0:
	case missing.GetServing():
		text.WriteString("These records were not reinstated; repeat those that still apply:\n")
	default:
		text.WriteString("The operators return these records, which the recovery reinstates:\n")
	}
	for _, lost := range missing.GetRecords() {
		fmt.Fprintf(&text, "  %s  %s\n", lost.GetTime(), lost.GetDescription())
	}
	return text.String()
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
		text += fmt.Sprintf("  Too few holders report %s to rule out a lie.\n",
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
