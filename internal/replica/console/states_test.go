package console

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRetiringOperatorIsNotCountedAsRetired(t *testing.T) {
	m := newTenantSource()
	m.IssueKey("vault", group.Ed25519)
	key := protocoltest.Require(m.GetView().GetKey(m.GetVault("vault").GetCurrentGeneration()))
	m.CommitAction(&record.Retire{Operator: m.GetView().Registry.Operators[key.Session.Members[0].Operator].Name})
	for _, operator := range m.GetView().Registry.Operators {
		reported := &keyforgev1.OperatorStatus{State: keyforgev1.OperatorState_OPERATOR_STATE_ONLINE}
		if operator.Status == state.StatusRetiring {
			reported.State = keyforgev1.OperatorState_OPERATOR_STATE_RETIRING
		}
		m.status.Operators = append(m.status.Operators, reported)
	}
	body := m.requirePage(t, "", "must keep running")
	for column, expected := range map[string]int{"Retiring": 1, "Retired": 0} {
		cells := regexp.MustCompile(`data-label="`+column+`"[^>]*>(?:<[^>]*>)*(\d+)`).FindAllStringSubmatch(body, -1)
		cellCount := len(cells)
		if cells = slices.DeleteFunc(cells, func(cell []string) bool { return cell[1] == "0" }); cellCount == 0 ||
			len(cells) != expected {
			t.Errorf("%d of %d domains have an operator under %s, expected %d", len(cells), cellCount, column, expected)
		}
	}
}

func TestSigningRequestIsNotShownAsASignature(t *testing.T) {
	m, credential := newTenantSource(), protocoltest.NewKey("credential").GetSigner()
	m.CommitBody(ledgertest.NewEnroll(m.GetView(), ledgertest.Tenant, protocoltest.NewKey(ledgertest.Tenant).GetSigner(),
		credential, nil))
	m.CommitBody(&record.SpendingRequest{Tenant: ledgertest.Tenant,
		Authorization: ledgertest.SignAuthorization(m.Genesis.ClusterID, credential, protocol.Authorization{
			Purpose: protocol.PurposeSign, PublicKey: m.issuePublicKey("vault"), Expiry: uint64(ledgertest.Now.UnixMilli())})})
	m.requirePage(t, formatTenantURL(ledgertest.Tenant), ">signing request<", "outcome not recorded")
}

func TestTenantIsMarkedWhileAllOfItsCertificatesAreRevoked(t *testing.T) {
	m := newTenantSource()
	requireMarks := func(isExpected bool) {
		t.Helper()
		for _, path := range []string{"tenants", formatTenantURL(ledgertest.Tenant)} {
			if isMarked := strings.Contains(m.requirePage(t, path, ledgertest.Tenant), ">revoked<"); isMarked != isExpected {
				t.Errorf("the mark on page %q is %t, expected %t", path, isMarked, isExpected)
			}
		}
	}
	requireMarks(false)
	m.CommitAction(&record.RevokeTenant{Name: ledgertest.Tenant})
	requireMarks(true)
	m.CommitAction(&record.AddTenant{Party: protocol.Party{Name: ledgertest.Tenant, Key: ledgertest.NewParty("new").Key}})
	requireMarks(false)
}
