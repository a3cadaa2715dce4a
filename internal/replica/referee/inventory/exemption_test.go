package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// startWithUnmovableKey returns a cluster with one key, and drops the messages that would complete its reshare.
func startWithUnmovableKey(t *testing.T, version protocol.Version) (fixture, *ledger.Session) {
	f := startFixture(t, refereetest.Options{OperatorCount: 6, ProtocolVersion: version})
	f.createKey("vault")
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CertificateSubmission](m) ||
			refereetest.HasType[*message.DisputeResult](m) || refereetest.HasType[*message.DisputeUpdate](m)
	}
	return f, f.GetKey(f.Leader, "vault").Session
}

// takeUnrecordedBackup adds no record, which a restore would lose, and whose loss would void every later exemption.
func (f fixture) takeUnrecordedBackup() []byte {
	var keys []*signature.PrivateKey
	for _, party := range f.Genesis.Referees {
		keys = append(keys, f.KeyFiles[party.Name].SigningKey)
	}
	return archivetest.EncodeLog(archivetest.CertifyView(f.Leader.GetView(), keys...))
}

func (f fixture) retireMember(member record.EpochID) {
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[member.Operator].Name})
}

func (f fixture) requireSettledStatus(member record.EpochID, expected ledger.Status) {
	f.Helper()
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the reshare count", int(f.Leader.GetView().Counters.Reshares), 0)
	if operator := f.Leader.GetView().Registry.Operators[member.Operator]; operator.Status != expected {
		f.Fatalf("%s is %s, expected %s", operator.Name, operator.Status, expected)
	}
}

func TestRecoveryCompletesAnExemptedRetirementAgain(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		t.Run(fmt.Sprint("version-", version), func(t *testing.T) {
			f, key := startWithUnmovableKey(t, version)
			backup := f.takeUnrecordedBackup()
			f.retireMember(key.Members[0])
			f.commitAction(ledgertest.NewExemption(f.Leader.GetView(), key.CloseIndex))
			f.requireSettledStatus(key.Members[0], ledger.StatusRetired)
			f.commitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
			f.retireMember(key.Members[1])
			f.RestoreBackup(backup)
			f.AcceptLoss()
			f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
			f.requireSettledStatus(key.Members[0], ledger.StatusRetired)
			f.requireSettledStatus(key.Members[1], ledger.StatusRetiring)
		})
	}
}

// The first recovery voids the exemption. The second restores the ledger that its signers saw, and proposes it last.
func TestSecondRecoveryDoesNotWidenAVoidedExemption(t *testing.T) {
	f, key := startWithUnmovableKey(t, protocol.LatestVersion)
	shortBackup := f.TakeBackup()
	f.retireMember(key.Members[0])
	longBackup := f.takeUnrecordedBackup()
	f.commitAction(ledgertest.NewExemption(f.Leader.GetView(), key.CloseIndex))
	f.requireSettledStatus(key.Members[0], ledger.StatusRetired)
	f.RestoreBackup(shortBackup)
	f.AcceptLoss()
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 1)
	f.requireSettledStatus(key.Members[0], ledger.StatusRetiring)
	f.retireMember(key.Members[1])
	f.RestoreBackup(longBackup)
	f.AcceptLoss()
	f.requireSettledStatus(key.Members[0], ledger.StatusRetired)
	f.requireSettledStatus(key.Members[1], ledger.StatusRetiring)
}
