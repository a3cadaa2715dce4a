package console

import (
	"fmt"
	"net/url"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const currentTab = "open and closing"

func buildKeyListTabs(current string) g.Node {
	names := []string{currentTab, state.VaultClosing.String(), state.VaultClosed.String()}
	return buildTabs("Vault state", names, current, func(name string) string {
		if name == currentTab {
			return "keys"
		}
		return "closings?state=" + name
	})
}

func (s *snapshot) describeClosing(closing *state.Closing) string {
	if closing.State != state.VaultClosing {
		return closing.State.String()
	}
	_, closeTime := closing.EstimateDelay(s.delays.Closing)
	return "closing; its tenant can reopen it until " + formatTime(closeTime)
}

// buildClosingListPage lists the vaults in the parameter state, from the vault hash in the parameter start on.
func buildClosingListPage(s *snapshot, query url.Values) (page, error) {
	title, vaultState, timeColumn := "Closing vaults", state.VaultClosing, "Closes"
	if query.Get("state") == state.VaultClosed.String() {
		title, vaultState, timeColumn = "Closed vaults", state.VaultClosed, "Closed"
	}
	var start protocol.Digest
	if query.Get("state") != vaultState.String() ||
		query.Has("start") && start.UnmarshalText([]byte(query.Get("start"))) != nil {
		return page{}, errUnknownPage
	}
	closings, err := s.ListClosings(vaultState, start, keyPageSize+1)
	if err != nil {
		return page{}, err
	}
	t, footer := newTable(3, "Public key", "Tenant", timeColumn),
		g.Textf("End of the list, with %s on this page.", formatCount(len(closings), "vault"))
	for offset, closing := range closings {
		vault, err := s.FindVaultByPublicKey(closing.Request.PublicKey)
		if err != nil {
			return page{}, err
		}
		if offset == keyPageSize {
			footer = buildLink(fmt.Sprintf("closings?state=%s&start=%s", vaultState, vault.Hash), "Next page")
			break
		}
		closeTime := closing.ChangeTime.ToTime()
		if vaultState == state.VaultClosing {
			_, closeTime = closing.EstimateDelay(s.delays.Closing)
		}
		// The request is public, and names its tenant's certificate.
		t.addRow(vault.Hash, h.A(h.Href(formatKeyURL(vault.Generations[0].IssueIndex)),
			h.Code(g.Textf("%x", closing.Request.PublicKey))), buildTenantLink(vault.Owner.Tenant),
			g.Text(formatTime(closeTime)))
	}
	return newPage(title, buildSection("Keys", buildKeyListTabs(vaultState.String()), t.buildNode(), h.P(footer))), nil
}
