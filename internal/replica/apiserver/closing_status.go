package apiserver

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

// maxNamedClosingCount bounds the vaults that one status reads.
const maxNamedClosingCount = 10

// addClosingProblem names the caller's own closing vaults. Nobody else learns a vault ID.
func addClosingProblem(ctx context.Context, replica *status.Replica, view *ledger.View) {
	tenant := getCaller(ctx).tenant
	publicKeys := slices.Sorted(slices.Values(replica.ClosingKeys[tenant]))
	var vaultIDs []string
	for _, publicKey := range publicKeys[:min(len(publicKeys), maxNamedClosingCount)] {
		// The status must answer despite a storage error.
		if vault, err := view.FindVaultByPublicKey([]byte(publicKey)); err == nil && vault.Owner.Tenant == tenant {
			vaultIDs = append(vaultIDs, strconv.Quote(vault.Owner.VaultID))
		}
	}
	if len(vaultIDs) == 0 {
		return
	}
	slices.Sort(vaultIDs)
	description := strings.Join(vaultIDs, ", ")
	if omittedCount := len(publicKeys) - len(vaultIDs); omittedCount > 0 {
		description += fmt.Sprintf(" and %d more", omittedCount)
	}
	replica.AddRecordedProblem(replica.ClosingStartTimes[tenant], status.Notice,
		"`keyforge signature list --vault-changes` shows who asked for each closing, and `keyforge key reopen` cancels it",
		statustext.OwnClosingsPrefix+"%s", description)
}
