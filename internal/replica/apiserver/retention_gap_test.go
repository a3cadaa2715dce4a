package apiserver_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func (s *virtualService) submitCurrentAction(t *testing.T, action record.Action) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	signed := ledgertest.SignCurrentAction(s.fixture.GetView().GetAuthority(), action)
	_, err := s.connectClient(t, s.getAdministratorName(), s.endpoints...).SubmitAdminActionWithOverride(ctx,
		wire.Encode(&record.Record{Body: signed}))
	return err
}

func TestRepeatedActionOfVersion3IsConfirmedOnlyOnceARecordedBackupHoldsIt(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		operators, named, keyed := s.fixture.Genesis.Operators, ledgertest.NewParty("named"), ledgertest.NewParty("keyed")
		covered := &record.Retire{Operator: operators[0].Name, Immediate: true}
		uncovered := &record.Retire{Operator: operators[1].Name, Immediate: true}
		retained := &record.Retire{Operator: operators[2].Name, Immediate: true}
		selection := &record.SetProtocolVersion{Version: protocol.Version5}
		for _, action := range []record.Action{&record.SetProtocolVersion{Version: protocol.Version3},
			&record.AddTenant{Party: named}, &record.AddTenant{Party: keyed}, covered} {
			s.fixture.CommitAction(action)
		}
		s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))
		for _, action := range []record.Action{uncovered, &record.RevokeTenant{Name: named.Name},
			&record.RevokeTenantKey{Party: keyed}} {
			s.fixture.CommitAction(action)
		}
		requireSuccess(t, s.submitCurrentAction(t, uncovered)) // Version 3 promises no retention.
		s.fixture.CommitAction(selection)
		s.fixture.CommitAction(retained)
		for _, action := range []record.Action{covered, selection, retained} {
			requireSuccess(t, s.submitCurrentAction(t, action))
		}
		repetitions := []record.Action{uncovered, &record.Retire{Operator: uncovered.Operator},
			&record.RevokeTenant{Name: named.Name}, &record.RevokeTenantKey{Party: named},
			&record.RevokeTenant{Name: keyed.Name}, &record.RevokeTenantKey{Party: keyed}}
		for _, action := range repetitions {
			requireError(t, s.submitCurrentAction(t, action), client.ErrIncomplete, "has recorded a backup")
		}
		s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))
		for _, action := range repetitions {
			requireSuccess(t, s.submitCurrentAction(t, action))
		}
	})
}

func TestKnownIssueRepeatedAdmissionOfVersion3IsConfirmedWithoutABackup(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		admit := &record.Admit{Admission: ledgertest.NewAdmission(s.fixture.Genesis, "joiner", "rack")}
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.fixture.CommitBody(admit.ProveTicket(s.fixture.Genesis.ClusterID, s.fixture.VRFKey))
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := s.connectClient(t, s.getAdministratorName(), s.endpoints...).SubmitAdminAction(ctx,
			wire.Encode(&record.Record{Body: admit}))
		knownissue.Bug{Name: "version-3-action-is-confirmed-without-record"}.ExpectFailure(t, func() error {
			if errors.Is(err, client.ErrIncomplete) {
				return nil
			}
			requireSuccess(t, err)
			return errors.New("the repeated admission has succeeded, expected ErrIncomplete")
		})
	})
}

// CheckSelectionConditions is that of a cluster whose nodes are all connected.
func (*virtualReplica) CheckSelectionConditions(bool) error { return nil }

// CheckRetention is that of a pool which has stored every retained record.
func (*virtualReplica) CheckRetention(uint64) error { return nil }

func TestOtherFormsOfAVersion3TenantActionAreNotConfirmedWithoutABackup(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		newCertificate := func(tenant, keyName string) protocol.Party {
			return protocol.Party{Name: tenant, Key: ledgertest.NewParty(keyName).Key}
		}
		first, second := newCertificate("revoked", "first"), newCertificate("revoked", "second")
		added, rotated := newCertificate("rotating", "added"), newCertificate("rotating", "rotated")
		for _, action := range []record.Action{&record.SetProtocolVersion{Version: protocol.Version3},
			&record.AddTenant{Party: first}, &record.AddTenantKey{Party: second}, &record.RevokeTenantKey{Party: first},
			&record.AddTenant{Party: added}, &record.AddTenantKey{Party: rotated},
			&record.SetProtocolVersion{Version: protocol.Version5}, &record.RevokeTenantKey{Party: second}} {
			s.fixture.CommitAction(action)
		}
		repetitions := []record.Action{&record.RevokeTenant{Name: first.Name}, &record.AddTenant{Party: rotated},
			&record.AddTenantKey{Party: added}}
		for _, action := range repetitions {
			requireError(t, s.submitCurrentAction(t, action), client.ErrIncomplete, "has recorded a backup")
		}
		requireSuccess(t, s.submitCurrentAction(t, &record.RevokeTenantKey{Party: second}))
		s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))
		for _, action := range repetitions {
			requireSuccess(t, s.submitCurrentAction(t, action))
		}
	})
}
