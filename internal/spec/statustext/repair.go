package statustext

import (
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// FormatRepairCause names a repair, such as "retirement of rack1-007".
func FormatRepairCause(repair *keyforgev1.RepairProgress) string {
	if repair.GetOperator() == "" {
		return "keys with too few live holders"
	}
	return FormatEnum(repair.GetCause()) + " of " + repair.GetOperator()
}

// FormatRepairRate returns the keys per second, with a decimal only for a low rate.
func FormatRepairRate(repair *keyforgev1.RepairProgress) string {
	const minIntegerRate = 10
	if rate := repair.GetKeysPerSecond(); rate < minIntegerRate {
		return fmt.Sprintf("%.2g", rate)
	}
	return fmt.Sprintf("%.0f", repair.GetKeysPerSecond())
}
