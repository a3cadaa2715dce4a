package console

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// buildSearchPage redirects to the only match of the parameter query, or lists the matches.
func buildSearchPage(s *snapshot, query url.Values) (page, error) {
	text := strings.ToLower(strings.TrimSpace(query.Get("query")))
	operators := s.listOperators(func(o *ledger.Operator) bool {
		return strings.EqualFold(o.Name, text) || o.SigningKey.String() == text
	})
	if len(operators) == 0 {
		operators = s.listOperators(func(o *ledger.Operator) bool {
			return strings.Contains(strings.ToLower(o.Name+"\n"+o.FailureDomain), text)
		})
	}
	recordURL, err := s.findRecordURL(text)
	switch hasRecord := err == nil; {
	case !hasRecord && !errors.Is(err, ledger.ErrNotFound):
		return page{}, err
	case hasRecord && len(operators) == 0:
		return page{redirectURL: recordURL}, nil
	case !hasRecord && len(operators) == 1:
		return page{redirectURL: formatOperatorURL(operators[0].Name)}, nil
	}
	title := fmt.Sprintf("Search for %.80q", text)
	if len(operators) == 0 {
		return newPage(title, buildSection("Results", h.P(g.Text("Nothing matches. Enter a whole public key or session "+
			"ID, the ledger index of a key or verdict, or a part of the name of an operator or failure domain. "+
			"The console knows no vault IDs: a tenant gets a vault's public key with `keyforge key get`.")))), nil
	}
	return newPage(title, g.If(err == nil, buildSection("Record", buildLink(recordURL, "Ledger entry "+text))),
		s.buildOperatorTable(operators)), nil
}

// findRecordURL returns the page of a ledger index, public key or session ID, or ledger.ErrNotFound.
func (s *snapshot) findRecordURL(text string) (string, error) {
	if index, err := parseLedgerIndex(strings.ReplaceAll(text, ",", "")); err == nil {
		if _, err := s.GetEvidence(index); !errors.Is(err, ledger.ErrNotFound) {
			return formatVerdictURL(index), err
		}
		_, err := s.GetKeyRecord(index)
		return formatKeyURL(index), err
	}
	decoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		return "", ledger.ErrNotFound
	}
	if len(decoded) == len(protocol.SessionID{}) {
		if _, err := s.FindSession(protocol.SessionID(decoded)); !errors.Is(err, ledger.ErrNotFound) {
			return formatSessionURL(protocol.SessionID(decoded)), err
		}
	}
	vault, err := s.SearchVault(decoded)
	if err != nil {
		return "", err
	}
	return formatKeyURL(vault.Generations[0].IssueIndex), nil
}
