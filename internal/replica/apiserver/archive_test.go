package apiserver_test

import (
	"errors"
	"math"
	"strings"
	"testing"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestOnlyArchivistsAndAdministratorsReadPagesAndArchivistsDoNothingElse(t *testing.T) {
	s, ctx := startVersion3Service(t), t.Context()
	for _, action := range []record.Action{&record.SetProtocolVersion{Version: protocol.Version4},
		&record.AddAuditor{Party: ledgertest.NewParty("auditor")},
		&record.AddArchivist{Party: ledgertest.NewParty("archivist")},
		&record.AddArchivist{Party: ledgertest.NewParty("revoked")}, &record.RevokeArchivist{Name: "revoked"}} {
		s.fixture.CommitAction(action)
	}
	for name, isPermitted := range map[string]bool{"administrator-1": true, "archivist": true, "revoked": false,
		"auditor": false, "alice": false} {
		if err := sendEmptyRequest(ctx, s.connectAs(t, name).ReadArchivePage); (err == nil) != isPermitted {
			t.Errorf("the page request of %s returned %v", name, err)
		}
	}
	forwarded, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Keyforge-Caller", ledgertest.NewParty("archivist").Key.String())
	err := sendEmptyRequest(forwarded, s.connectAs(t, s.fixture.Genesis.Referees[1].Name).ReadArchivePage)
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a page request that a replica forwards returned %v", err)
	}

	link := s.connectAs(t, "archivist")
	_, err = link.ReadArchivePage(ctx, &keyforgev1.ReadArchivePageRequest{
		Pin: &keyforgev1.Pin{Size: 2, Root: make([]byte, 32)}})
	requireErrorText(t, err, "does not extend")
	_, actionErr := link.SubmitAdminAction(ctx, &keyforgev1.SubmitAdminActionRequest{
		Action: wire.Encode(&record.Record{Body: s.fixture.SignAction(new(record.RotatePool))})})
	for _, err := range []error{actionErr, sendEmptyRequest(ctx, link.GetStatus), sendEmptyRequest(ctx, link.ListVerdicts),
		sendEmptyRequest(ctx, link.TransferLeader), sendEmptyRequest(ctx, link.ValidateRecovery)} {
		if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "an archivist's") {
			t.Errorf("the error is %v, expected a refusal of the archivist", err)
		}
	}
}

func TestArchivePageEndsAtMaxPageBytes(t *testing.T) {
	s := startVersion3Service(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.fixture.CommitAction(&record.AddArchivist{Party: ledgertest.NewParty("archivist")})
	link, size := s.connectAs(t, "archivist"), s.fixture.GetView().Size
	for maxPageBytes, expectedEnd := range map[uint32]uint64{0: size, 1: 2, math.MaxUint32: size} {
		response, err := link.ReadArchivePage(t.Context(), &keyforgev1.ReadArchivePageRequest{MaxPageBytes: maxPageBytes})
		var page archive.Page
		if err := errors.Join(err, wire.Decode(response.GetPage(), &page)); err != nil || page.GetEnd() != expectedEnd {
			t.Errorf("with max_page_bytes %d, the page ends at %d with error %v, expected %d", maxPageBytes, page.GetEnd(),
				err, expectedEnd)
		}
	}
}
