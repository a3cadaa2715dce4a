package console

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// minPrefixLength is the least number of hexadecimal digits that search takes for the start of an ID.
	minPrefixLength = 8
	maxMatchCount   = 20
)

// match is a search result other than an operator.
type match struct{ url, description string }

// buildSearchPage redirects to the only match of the parameter query, or lists the matches.
func buildSearchPage(s *snapshot, query url.Values) (page, error) {
	input := strings.TrimSpace(query.Get("query"))
	text := strings.ToLower(input)
	operators := s.listOperators(func(o *state.Operator) bool {
		return strings.EqualFold(o.Name, text) || hasIDPrefix(o.SigningKey.String(), text)
	})
	if len(operators) == 0 {
		operators = s.listOperators(func(o *state.Operator) bool {
			return strings.Contains(strings.ToLower(o.Name+"\n"+o.FailureDomain), text)
		})
	}
	matches, err := s.findMatches(input)
	switch title := fmt.Sprintf("Search for %.80q", input); {
	case err != nil:
		return page{}, err
	case len(matches) == 1 && len(operators) == 0:
		return page{redirectURL: matches[0].url}, nil
	case len(matches) == 0 && len(operators) == 1:
		return page{redirectURL: formatOperatorURL(operators[0].Name)}, nil
	case len(matches) == 0 && len(operators) == 0 && isAddress(input):
		return newPage(title, buildSection("Results", h.P(g.Text("This is no vault's own address. It may still be one that "+
			"a tenant has derived from a vault, which the console cannot tell. Ask the tenant for the "+
			"vault's public key.")))), nil
	case len(matches) == 0 && len(operators) == 0:
		return newPage(title, buildSection("Results", h.P(g.Textf("Nothing matches. Enter a vault's own address; at "+
			"least %d digits of a public key, current spending or recovery key, session ID or request ID; the ledger index "+
			"of a key, verdict or authorization; a tenant's name; or a part of the name of an operator or failure domain. "+
			"The console knows no vault IDs: a tenant gets a vault's public key with `keyforge key get`.",
			minPrefixLength)))), nil
	default:
		links := g.Map(matches, func(m match) g.Node { return h.P(buildLink(m.url, m.description)) })
		return newPage(title, g.If(len(matches) > 0, buildSection("Records", links)),
			g.If(len(operators) > 0, s.buildOperatorTable(operators))), nil
	}
}

func isAddress(text string) bool {
	_, _, err := address.ParseAddress(text)
	return err == nil
}

// findKeyTenants returns the tenants whose active or pending spending key, or whose recovery key, starts with prefix.
func (s *snapshot) findKeyTenants(prefix string) (tenants []string, _ error) {
	for _, tenant := range slices.Sorted(maps.Keys(s.listTenantAccess())) {
		enrollment, err := s.GetEnrollment(tenant)
		if err != nil {
			return nil, err
		}
		keys := []protocol.SpendingKey{enrollment.PendingRecoveryKey}
		for _, credential := range []*state.SpendingCredential{enrollment.Active, enrollment.Pending} {
			if credential != nil {
				keys = append(keys, credential.Key)
			}
		}
		if enrollment.Chain != nil {
			keys = append(keys, enrollment.Chain.Root.RecoveryKey)
		}
		if slices.ContainsFunc(keys, func(key protocol.SpendingKey) bool {
			return hasIDPrefix(hex.EncodeToString(key), prefix)
		}) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants, nil
}

func hasIDPrefix(id, prefix string) bool {
	return len(prefix) >= minPrefixLength && strings.HasPrefix(id, prefix)
}

// findMatches tries every reading of input: the start of an ID can also be a number.
func (s *snapshot) findMatches(input string) (matches []match, err error) {
	addMatch := func(found match, findErr error) {
		if !errors.Is(findErr, ledger.ErrNotFound) && !slices.Contains(matches, found) {
			matches, err = append(matches, found), cmp.Or(err, findErr)
		}
	}
	prefix := strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(input), "0x"), "-", "") // A request ID may be a UUID.
	if s.Registry.HasTenant(input) {
		addMatch(match{formatTenantURL(input), "Tenant " + input}, nil)
	}
	if hasIDPrefix(s.Status.GetClusterId(), prefix) {
		addMatch(match{"./", "This cluster"}, nil)
	}
	if index, parseErr := parseLedgerIndex(strings.ReplaceAll(input, ",", "")); parseErr == nil {
		addMatch(s.findEntry(index))
	}
	var publicKey wire.Hex
	if publicKey.UnmarshalText([]byte(prefix)) != nil {
		_, publicKey, _ = address.ParseAddress(input) // nil for other text.
	}
	if len(prefix) >= minPrefixLength {
		found, searchErr := s.SearchPrefix(prefix, maxMatchCount)
		tenants, tenantErr := s.findKeyTenants(prefix)
		if err := cmp.Or(searchErr, tenantErr); err != nil {
			return nil, err
		}
		for _, tenant := range tenants {
			addMatch(match{formatTenantURL(tenant), "Tenant " + tenant}, nil)
		}
		for _, vault := range found.Vaults {
			addMatch(newVaultMatch(vault, nil))
		}
		for _, session := range found.Sessions {
			addMatch(match{formatSessionURL(session.ID), "Session " + session.ID.String()}, nil)
		}
		for _, index := range found.RequestIndices {
			addMatch(s.findEntry(index))
		}
	}
	if len(matches) == 0 && len(publicKey) > 0 { // Only this finds an address, and it may index every key first.
		addMatch(newVaultMatch(s.searchVault(publicKey)))
	}
	return matches, err
}

func newVaultMatch(vault *state.Vault, err error) (match, error) {
	if err != nil {
		return match{}, err
	}
	index := vault.Generations[0].IssueIndex
	return match{formatKeyURL(index), fmt.Sprint("Key issued at ledger index ", index)}, nil
}

// findEntry returns the page of the record at index, or ledger.ErrNotFound.
func (s *snapshot) findEntry(index uint64) (match, error) {
	entry, err := s.GetRecord(index)
	if err != nil {
		return match{}, err
	}
	description := fmt.Sprint("Ledger entry ", index)
	if _, isVerdict := entry.Body.(record.Conviction); isVerdict {
		return match{formatVerdictURL(index), description}, nil
	}
	if _, isIssue := record.GetIssuedSessionID(entry.Body); isIssue {
		return match{formatKeyURL(index), description}, nil
	}
	if event := auditlog.NewEvent(index, entry.Time, entry.Body); event != nil && event.Tenant != "" {
		return match{fmt.Sprint(formatTenantURL(event.Tenant), "&end=", index+1), description}, nil
	}
	return match{}, ledger.ErrNotFound
}
