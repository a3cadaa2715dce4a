package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (s *service) addAliceCertificate(keyName string) {
	party := protocol.Party{Name: "alice"}
	copy(party.Key[:], ledgertest.EncodeKey(deriveSigner(keyName)))
	s.fixture.CommitAction(&record.AddTenantKey{Party: party})
}

func TestApprovalIsRepeatedAfterACertificateIsAdded(t *testing.T) {
	for _, addedName := range []string{"approved", "unapproved"} {
		t.Run(addedName, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
				alice, spendingKey := s.connectClient(t, "alice", s.endpoints[0]), deriveSigner("spending")
				approveCertificate := func() error {
					return selectError(alice.ApproveCertificate(t.Context(), deriveSigner("approved"), spendingKey))
				}
				protocoltest.Require(alice.EnrollSpendingKey(t.Context(), spendingKey, nil))
				measureCreate(t, alice, "vault")
				s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
				requireSuccess(t, approveCertificate())
				s.addAliceCertificate(addedName)
				if addedName == "unapproved" {
					requireError(t, approveCertificate(), client.ErrConflict, "has a new certificate")
					return
				}
				size := s.fixture.GetView().Size
				requireSuccess(t, approveCertificate())
				protocoltest.Require(alice.EnrollCredentials(t.Context(), client.Enrollment{
					SpendingKey: client.NewPrivateKey(spendingKey),
					RecoveryKey: ledgertest.GetRecoveryKey("alice").Public()}))
				requireSuccess(t, approveCertificate())
				if recordCount := s.fixture.GetView().Size - size; recordCount != 1 {
					t.Errorf("%d new records, expected only the enrollment", recordCount)
				}
			})
		})
	}
}
