package console

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

func TestWitnessShortageIsNotReportedAsAMissingLeader(t *testing.T) {
	m := newMockSource()
	for _, operator := range m.GetView().Registry.Operators {
		m.status.Operators = append(m.status.Operators, &keyforgev1.OperatorStatus{Name: operator.Name,
			WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_DISCONNECTED})
	}
	m.status.RequiredWitnessCount, m.hasQuorum = 7, false
	if strings.Contains(m.requirePage(t, "", "Too few witnesses: nothing can sign", "No key can sign"), "no leader") {
		t.Error("the page names a leader, and says that there is none")
	}
	m.status.Leader = ""
	m.requirePage(t, "", ">No quorum<", "reaches no leader")
}

func TestProblemsOmitTheViewersVaultIDs(t *testing.T) {
	m := newMockSource()
	m.status.Problems = []*keyforgev1.Problem{{Description: "1 vault of admin is closing"},
		{Description: statustext.OwnClosingsPrefix + `"private-name"`}}
	if strings.Contains(m.requirePage(t, "", "1 vault of admin is closing", ">1 problem<"), "private-name") {
		t.Error("the overview shows a vault ID")
	}
}

func TestKeyOfARetiringOperatorIsNotListedAsComplete(t *testing.T) {
	m := newTenantSource()
	holder := m.IssueKey("vault", group.Ed25519).ClosedSession.Members[0].Operator
	m.requirePage(t, "", "No key lacks a holder")
	m.CommitAction(&record.Retire{Operator: m.GetView().Registry.Operators[holder].Name})
	m.requirePage(t, "", "a holder that is leaving the pool")
}

// enrollSpendingKey returns a function that records a request, and returns its ledger index.
func (m *mockSource) enrollSpendingKey() func(publicKey []byte, number uint16) uint64 {
	credential := protocoltest.NewKey("credential").GetSigner()
	m.CommitBody(ledgertest.NewEnroll(m.GetView(), ledgertest.Tenant, protocoltest.NewKey(ledgertest.Tenant).GetSigner(),
		credential, nil))
	return func(publicKey []byte, number uint16) uint64 {
		authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: publicKey,
			Expiry: uint64(ledgertest.Now.UnixMilli())}
		authorization.RequestID[0], authorization.RequestID[1] = byte(number>>8), byte(number)
		return m.CommitBody(&record.SpendingRequest{Tenant: ledgertest.Tenant,
			Authorization: ledgertest.SignAuthorization(m.Genesis.ClusterID, credential, authorization)}).Index
	}
}

func TestSearchFindsUUIDsAndTenantKeysAndExplainsOtherAddresses(t *testing.T) {
	m := newTenantSource()
	index, tenantURL := m.enrollSpendingKey()(m.issuePublicKey("vault"), 0xabcd), formatTenantURL(ledgertest.Tenant)
	for query, expected := range map[string]string{
		"ABCD0000-0000-0000-0000-000000000000":                    fmt.Sprint(tenantURL, "&end=", index+1),
		protocoltest.NewKey("credential").GetPublicKey().String(): tenantURL,
	} {
		response := httptest.NewRecorder()
		NewHandler(m, slog.Default(), time.Now).ServeHTTP(response,
			httptest.NewRequest(http.MethodGet, Path+"search?query="+query, nil))
		if location := response.Header().Get("Location"); location != expected {
			t.Errorf("the search for %s redirects to %q, expected %q", query, location, expected)
		}
	}
	m.requirePage(t, "search?query=0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf", "has derived from a vault")
}

func TestPagesOfUnevenAuthorizationsAreCompleteAndNewestFirst(t *testing.T) {
	m := newTenantSource()
	recordRequest, listed, other := m.enrollSpendingKey(), m.issuePublicKey("listed"), m.issuePublicKey("other")
	var expected, actual []uint64
	for number := range uint16(1200) {
		if number < 250 || number%97 == 0 || number > 800 && number < 930 {
			expected = append(expected, recordRequest(listed, number))
		} else {
			recordRequest(other, number)
		}
	}
	s := &snapshot{View: m.GetView()}
	for endIndex := s.Size; endIndex > 0; {
		events, nextIndex, err := s.listLatestEvents(&auditlog.Filter{PublicKey: listed}, endIndex)
		if err != nil || nextIndex >= endIndex || len(events) != min(eventPageSize, len(expected)-len(actual)) {
			t.Fatalf("the page before %d has %d events, successor %d and error %v", endIndex, len(events), nextIndex, err)
		}
		for _, event := range events {
			actual = append(actual, event.LedgerIndex)
		}
		endIndex = nextIndex
	}
	if slices.Reverse(expected); !slices.Equal(actual, expected) {
		t.Errorf("the pages list %v, expected %v", actual, expected)
	}
}
