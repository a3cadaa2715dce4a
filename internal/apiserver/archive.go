package apiserver

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apilink"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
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
	ctx context.Context, _ *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	if err := requireDirectAdministrator(ctx); err != nil {
		return nil, err
	}
	return nil, refusal.New(refusal.Rejected, "this build serves no archive pages")
}
