package apiserver_test

import (
	"context"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (fixtureBackend) CheckSelectionConditions(bool) error { return nil }

func TestOnlyAnUpgradeIsSubmittedWithoutAReadBarrier(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		return refusal.New(refusal.TooFewOperators, "too few witnesses")
	}))
	administrator := s.connectAs(t, s.fixture.Genesis.Administrators[0].Name)
	submitSelection := func(version protocol.Version) error {
		signed := s.fixture.SignAction(&record.SetProtocolVersion{Version: version})
		_, err := administrator.SubmitAdminAction(t.Context(),
			&keyforgev1.SubmitAdminActionRequest{Action: wire.Encode(&record.Record{Body: signed})})
		return err
	}
	if err := submitSelection(protocol.Version6); err == nil || !strings.Contains(err.Error(), "too few witnesses") {
		t.Errorf("the selection of the current version returned %v, expected the barrier's refusal", err)
	}
	if err := submitSelection(protocol.Version7); err != nil {
		t.Errorf("the upgrade returned %v, expected no error", err)
	}
}
