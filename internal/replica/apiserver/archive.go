package apiserver

import (
	"cmp"
	"context"
	"errors"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var errArchivistRestricted = refusal.New(refusal.PermissionDenied,
	"this certificate is an archivist's, which can only extend and record a backup")

// acceptsArchivist reports whether an archivist may request path.
func acceptsArchivist(path string) bool {
	return path == keyforgev1.KeyforgeServiceReadArchivePageProcedure ||
		path == keyforgev1.KeyforgeServiceSubmitAdminActionProcedure || path == apilink.ProbePath
}

// ReadArchivePage implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ReadArchivePage(
	ctx context.Context, request *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	if origin := getCaller(ctx); origin.isForwarded || !origin.isArchivist && !origin.isAdministrator {
		return nil, refusal.New(refusal.PermissionDenied,
			"this method needs an administrator's certificate, or an archivist's")
	}
	view, err := s.readView(ctx)
	if err == nil && !getCaller(ctx).isArchivist {
		err = requireAdministrator(s.dropRemovedAdministrator(ctx))
	}
	if err != nil {
		return nil, err
	}
	if _, err := s.checkPin(ctx, request.GetPin()); err != nil {
		return nil, err
	}
	start := max(request.GetPin().GetSize(), 1)
	if request.GetFollow() {
		s.Backend.ReportArchive(getCaller(ctx).key, start)
	}
	maxPageBytes := min(cmp.Or(request.GetMaxPageBytes(), archive.MaxPageSize), archive.MaxPageSize)
	page, err := s.readCertifiedPage(ctx, start, view.Size, int(maxPageBytes))
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.ReadArchivePageResponse{Page: wire.Encode(page),
		ProtocolVersion: uint32(view.GetProtocolVersion())}
	if view.Rules.EncryptsBackups {
		response.ArchiveSecret = new(s.Keys.DeriveArchiveSecret())[:]
	}
	response.Approval = wire.Encode(&protocol.Approval{Signer: uint8(s.ownIndex), Signature: s.Keys.SigningKey.Sign(
		archive.ComputePageDigest(s.Genesis.ClusterID, response.GetPage(), response.GetArchiveSecret()))})
	return response, nil
}

// readCertifiedPage returns the page at start, under a checkpoint of at least size entries unless too few witnesses can
// certify those. A backup is then the only other copy of the certified entries, so only its last page waits for more.
func (s *server) readCertifiedPage(ctx context.Context, start, size uint64, maxBytes int) (*archive.Page, error) {
	readPage := func(minSize uint64) (*archive.Page, error) {
		log, err := s.Backend.WaitForCertification(ctx, minSize)
		if err != nil {
			return nil, err
		}
		return archive.ReadPage(log, start, maxBytes)
	}
	if s.Backend.GetStatus().WitnessShortage != nil {
		if page, err := readPage(start); err != nil || page.GetEnd() < page.Checkpoint.Size {
			return page, err
		}
	}
	page, err := readPage(max(size, start))
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.TooFewOperators {
		return readPage(start)
	}
	return page, err
}
