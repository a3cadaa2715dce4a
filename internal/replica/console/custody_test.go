package console

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var nextPagePattern = regexp.MustCompile(`"([^"]*)">Next page`)

// newTenantSource has the tenant that owns the fixture's vaults.
func newTenantSource() *mockSource { return newVersionedSource(protocol.Version4) }

func newVersionedSource(version protocol.Version) *mockSource {
	cluster := ledgertest.NewCluster(8, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	cluster.Genesis.Tenants = []protocol.Party{ledgertest.NewParty(ledgertest.Tenant)}
	m := newMockSource()
	m.Fixture = ledgertest.NewFixture(cluster, kvtest.NewMemory())
	return m
}

func (m *mockSource) issuePublicKey(vaultID string) []byte {
	return m.IssueKey(vaultID, group.Ed25519).Command.Body.(*record.Issue).Key.PublicKey
}

func TestClosingAndClosedVaultsAreListedWithTheirTimes(t *testing.T) {
	m := newTenantSource()
	var publicKey []byte
	for number := range keyPageSize + 3 {
		publicKey = m.issuePublicKey(fmt.Sprint("vault-", number))
		m.CommitBody(ledgertest.NewClosingRequest(m.GetView(), publicKey, ledgertest.Tenant, false, ledgertest.Now))
	}
	for number := range uint32(record.LastClosingStep + 1) {
		step := record.ClosingStep{ClosingID: record.ClosingID{PublicKey: publicKey, Sequence: 1}, Number: number}
		m.CommitBody(&record.AdvanceClosing{ClosingStep: step, Approvals: ledgertest.SignAsReplicas(m.Genesis,
			step.ComputeDigest(m.GetView().GetStatementScope()), record.ClockQuorum)})
	}
	m.requirePage(t, "closings?state=closed", fmt.Sprintf("%x", publicKey), formatTime(ledgertest.Now), "with 1 vault on")
	first := m.requirePage(t, "closings?state=closing", formatTime(ledgertest.Now.Add(m.GetDelays().Closing)))
	second := m.requirePage(t, nextPagePattern.FindStringSubmatch(first)[1], "with 2 vaults")
	if count := strings.Count(first+second, `"key?index=`); count != keyPageSize+2 {
		t.Errorf("%d closing vaults are listed, expected %d", count, keyPageSize+2)
	}
}

func TestPagesOfAuthorizationsHoldEachOnceAndReportARestore(t *testing.T) {
	m, credential := newTenantSource(), protocoltest.NewKey("credential").GetSigner()
	m.CommitBody(ledgertest.NewEnroll(m.GetView(), ledgertest.Tenant, protocoltest.NewKey(ledgertest.Tenant).GetSigner(),
		credential, nil))
	authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: m.issuePublicKey("vault"),
		Expiry: uint64(ledgertest.Now.UnixMilli())}
	for number := range byte(eventPageSize + 1) {
		authorization.RequestID[0] = number
		m.CommitBody(&record.SpendingRequest{Tenant: ledgertest.Tenant,
			Authorization: ledgertest.SignAuthorization(m.Genesis.ClusterID, credential, authorization)})
	}
	m.CommitAction(ledgertest.NewRecovery(m.GetView(), 5, true))
	first := m.requirePage(t, formatTenantURL(ledgertest.Tenant), "restored from a backup")
	second := m.requirePage(t, nextPagePattern.FindStringSubmatch(first)[1], ">enrollment<", "End of the list")
	if count := strings.Count(first+second, ">signing request<"); count != eventPageSize+1 {
		t.Errorf("%d signatures are listed, expected %d", count, eventPageSize+1)
	}
}

func TestSigningVerdictWarnsOfItsMessageAndAffectsTheHeaderForADay(t *testing.T) {
	m := newTenantSource()
	m.IssueKey("vault", group.Ed25519)
	key := protocoltest.Require(m.GetView().GetKey(m.GetVault("vault").GetCurrentGeneration()))
	culprit := m.GetView().Registry.Operators[key.Session.Members[0].Operator]
	evidence := protocol.SigningEvidence{Signer: 1, SigningKey: culprit.SigningKey,
		Attempt: protocol.SigningAttempt{Signers: protocol.NewIndexRange(3)},
		Context: protocol.SigningContext{ClusterID: m.Genesis.ClusterID, SessionID: key.Session.ID, Curve: group.Ed25519,
			Commitments: key.Record.Commitments, Message: []byte("x")}}
	for range 3 {
		_, nonce := frost.GenerateNonce(rand.Reader, group.Ed25519Group, group.Ed25519Group.NewScalar())
		evidence.Attempt.Nonces = append(evidence.Attempt.Nonces, nonce.Points...)
	}
	session := protocoltest.Require(protocol.NewSigningSession(&evidence.Context))
	digest := session.ComputePartialDigest(&evidence.Attempt, 1, evidence.Partial.Value)
	evidence.Partial.Signature = protocoltest.NewKey(culprit.Name).Sign(digest)
	now := time.Now()
	index := m.CommitCommand(state.NewCommand(now, &record.ConvictSigner{Evidence: evidence})).Index
	body := m.requirePage(t, formatVerdictURL(index), "holds the tenant's message", "1 byte, in", "Generation 0",
		`"caution">1 ejection in 24 hours<`)
	if strings.Contains(body, key.Session.ID.String()) {
		t.Error("the page shows the session that generated the key")
	}
	m.requirePage(t, "", "(holds the message)")
	if count := (&snapshot{View: m.GetView(), Time: now.Add(ejectionWarningPeriod)}).countRecentEjections(); count != 0 {
		t.Errorf("%d ejections count after a day, expected 0", count)
	}
}

func TestECDSAVerdictNamesItsCulpritAndWarnsOfItsDigest(t *testing.T) {
	m := newVersionedSource(protocol.Version6)
	culprit := m.Genesis.Operators[0].Name
	evidence, _ := dklstest.BuildEvidence(m.Genesis.ClusterID, protocoltest.NewKey(culprit), dkls.RoundExtend)
	index := m.CommitBody(&record.ConvictECDSASigner{Evidence: protocol.ECDSAEvidence{Evidence: evidence}}).Index
	m.requirePage(t, formatVerdictURL(index), "holds the tenant's message", "32 bytes, in",
		culprit+" signed an OT extension for signer 2")
}
