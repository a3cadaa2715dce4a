package console

import (
	"context"
	"fmt"
	"html"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// mockSource is a leader that reports no problem.
type mockSource struct {
	*ledgertest.Fixture
	status    *keyforgev1.GetStatusResponse
	hasQuorum bool
}

func newMockSource() *mockSource {
	return &mockSource{newFixture(), &keyforgev1.GetStatusResponse{Ready: true, Replica: "a", Leader: "a"}, true}
}

func (m *mockSource) ReadView(context.Context) (*ledger.View, bool) { return m.GetView(), m.hasQuorum }

func (m *mockSource) ReadStatus(context.Context, bool) (*keyforgev1.GetStatusResponse, error) {
	return m.status, nil
}

func (m *mockSource) FindSession(context.Context, string) *keyforgev1.Session { return nil }

func (m *mockSource) SearchVault(ctx context.Context, view *ledger.View, publicKey []byte) (*state.Vault, error) {
	return ledgertest.NewAddressIndex().SearchVault(ctx, &view.View, publicKey)
}

func (m *mockSource) GetDelays() Delays { return Delays{Closing: 7 * time.Hour} }

func (m *mockSource) requirePage(t *testing.T, path string, expectedTexts ...string) string {
	t.Helper()
	response := httptest.NewRecorder()
	NewHandler(m, slog.Default(), time.Now).ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+path, nil))
	_, body, _ := strings.Cut(html.UnescapeString(response.Body.String()), "<body>")
	for _, text := range expectedTexts {
		if !strings.Contains(body, text) {
			t.Fatalf("page %q lacks %q: %.2000s", path, text, body)
		}
	}
	return body
}

func TestLostSharesCountAgainstTheMargin(t *testing.T) {
	m := newMockSource()
	index := m.IssueKey("vault", protocoltest.Curves[0]).Index
	m.requirePage(t, "", `"online">Ready<`)
	m.status.FailedHolders = map[uint64]uint64{index: 0b101}
	body := m.requirePage(t, formatKeyURL(index), `"critical">At least 1 key cannot sign<`, "2 usable and 4 live, of 4")
	if count := strings.Count(body, "cannot prove its share"); count != 2 {
		t.Errorf("%d holders are marked, expected 2", count)
	}
	for range m.GetView().Registry.Operators {
		m.status.Operators = append(m.status.Operators,
			&keyforgev1.OperatorStatus{State: keyforgev1.OperatorState_OPERATOR_STATE_ONLINE})
	}
	if count := strings.Count(m.requirePage(t, "operators"), ">"+unprovenState); count != 2 {
		t.Errorf("%d operators are marked, expected 2", count)
	}
}

func TestOnlyALeaderWithAQuorumYieldsAvailability(t *testing.T) {
	m := newMockSource()
	index := m.IssueKey("vault", protocoltest.Curves[0]).Index
	m.status.Leader = "b"
	m.requirePage(t, formatKeyURL(index), ">No quorum<", "<dt>Margin</dt><dd>unknown<")
	m.status.Leader, m.hasQuorum = "a", false
	m.requirePage(t, formatKeyURL(index), ">No quorum<", "<dt>Margin</dt><dd>unknown<")
	m.status.Problems = []*keyforgev1.Problem{{Description: "a state transfer is running"}}
	m.requirePage(t, formatKeyURL(index+1), "until it has caught up", "a state transfer is running")
}

func TestPagesOfTheKeyListHoldEveryAffectedKeyOnce(t *testing.T) {
	const keyCount = keyPageSize + 2
	m, outage := newMockSource(), new(record.SetAvailability)
	for number := range keyCount {
		m.IssueKey(fmt.Sprint("vault-", number), protocoltest.Curves[0])
	}
	m.requirePage(t, "keys?max_margin=0", "with 0 keys")
	for _, operator := range m.GetView().Registry.Operators {
		outage.Transitions = append(outage.Transitions,
			record.Transition{Operator: operator.ID, Availability: record.AvailabilityOffline})
	}
	m.CommitBody(outage)
	first := m.requirePage(t, "keys?max_margin=-1", fmt.Sprint(keyCount, " keys cannot sign"), "Next page")
	second := m.requirePage(t, regexp.MustCompile(`"([^"]*)">Next page`).FindStringSubmatch(first)[1], "with 2 keys")
	for number := range keyCount {
		link := formatKeyURL(m.GetVault(fmt.Sprint("vault-", number)).GetCurrentGeneration().IssueIndex) + `"`
		if count := strings.Count(first+second, link); count != 1 {
			t.Errorf("key %d is listed %d times, expected once", number, count)
		}
	}
}

func TestPagesShowTheHealthOfTheWitnesses(t *testing.T) {
	m := newMockSource()
	operators := m.GetView().Registry.Operators
	for _, operator := range operators {
		m.status.Operators = append(m.status.Operators, &keyforgev1.OperatorStatus{Name: operator.Name,
			WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_HEALTHY})
	}
	m.status.RequiredWitnessCount, m.status.UncertifiedEntryCount = 7, 3
	if body := m.requirePage(t, "", ">8 of 8<", "7 needed; 3 uncertified"); strings.Contains(body, "Unhealthy") {
		t.Error("the overview lists unhealthy witnesses, expected none")
	}
	m.status.Operators[1].WitnessHealth = keyforgev1.WitnessHealth_WITNESS_HEALTH_FAILING
	m.requirePage(t, "", `"caution">7 of 8<`, "Unhealthy witnesses", ">failing<", ">"+operators[1].Name+"<")
	m.requirePage(t, formatOperatorURL(operators[1].Name), "<dt>Witness</dt><dd>failing<")
	m.status.Operators[2].WitnessHealth, m.hasQuorum = keyforgev1.WitnessHealth_WITNESS_HEALTH_FENCED, false
	m.requirePage(t, "", `"critical">6 of 8<`, ">fenced<")
}

func TestOverviewShowsTheProgressOfEachRepair(t *testing.T) {
	m := newMockSource()
	if strings.Contains(m.requirePage(t, ""), "Expected end") {
		t.Error("the overview has a table of repairs, expected none")
	}
	m.status.Repairs = []*keyforgev1.RepairProgress{
		{Cause: keyforgev1.RepairCause_REPAIR_CAUSE_EJECTION, Operator: "operator-1", TotalKeyCount: 900,
			RemainingKeyCount: 200, KeysPerSecond: 361.4, StartTime: "2027-01-01T00:00:00Z",
			ExpectedEndTime: "2027-01-02T03:04:05Z"},
		{Cause: keyforgev1.RepairCause_REPAIR_CAUSE_MARGIN, TotalKeyCount: 3, RemainingKeyCount: 3,
			StartTime: "2027-01-01T00:00:00Z"}}
	m.requirePage(t, "", `operator=operator-1">ejection of operator-1<`, ">700<", ">900<", ">361<",
		"2027-01-02 03:04:05 UTC", "keys with too few live holders", "no recent progress")
}
