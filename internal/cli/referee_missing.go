package cli

import (
	"fmt"
	"strings"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

func printMissingKeys(call *clientInvocation, missing *keyforgev1.ListMissingKeysResponse) error {
	return call.printMessage(missing, func() string {
		var text strings.Builder
		fmt.Fprintf(&text, "%d of %d operators responded. They hold %d keys or reshares that the replicas lack.\n",
			missing.GetRespondingOperatorCount(), missing.GetOperatorCount(), len(missing.GetKeys()))
		for _, key := range missing.GetKeys() {
			fmt.Fprintf(&text, "  %s  generation %d, ledger index %d, %d holders\n", key.GetPublicKey(), key.GetGeneration(),
				key.GetLedgerIndex(), key.GetHolderCount())
		}
		if len(missing.GetClosedVaults()) > 0 {
			text.WriteString("The replicas lack the closings of these vaults, which their tenants must repeat:\n")
		}
		for _, key := range missing.GetClosedVaults() {
			fmt.Fprintf(&text, "  %s  closed at ledger index %d\n", key.GetPublicKey(), key.GetLedgerIndex())
		}
		return text.String() + formatMissingRecords(missing) + formatCompleteness(missing)
	})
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
		text += fmt.Sprintf("  Too few holders report %d more keys to rule out a lie.\n", count)
	}
	if missing.GetTruncated() {
		text += "  It has reached its size limit. `keyforge key reconcile` finds all lost keys of a tenant.\n"
	}
	return text
}
