package apiserver

import (
	"context"
	"net/http"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/console"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// consolePageSize is the size in bytes that a page is charged for.
const consolePageSize = 1 << 20

// newConsoleHandler serves the console to administrators and auditors.
func (s *server) newConsoleHandler() http.Handler {
	pages := console.NewHandler(consoleSource{s}, s.Logger, time.Now)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := requireAuditor(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		if err := reserveResponse(request.Context(), consolePageSize); err != nil {
			http.Error(response, err.Error(), http.StatusTooManyRequests)
			return
		}
		pages.ServeHTTP(response, request)
	})
}

// consoleSource implements console.Source. It also answers without a quorum.
type consoleSource struct{ *server }

func (s consoleSource) ReadView(ctx context.Context) (view *ledger.View, isCurrent bool) {
	isCurrent = s.waitForReadBarrier(ctx) == nil && s.Backend.CheckReadLease() == nil
	return s.Backend.GetView(), isCurrent
}

func (s consoleSource) ReadStatus(ctx context.Context, isLocal bool) (*keyforgev1.GetStatusResponse, error) {
	return s.GetStatus(ctx, &keyforgev1.GetStatusRequest{Local: isLocal, IncludeFailedHolders: true})
}

func (s consoleSource) FindSession(ctx context.Context, sessionID string) *keyforgev1.Session {
	// The page is complete without the session, so a refusal only omits it.
	response, _ := s.GetSession(ctx, &keyforgev1.GetSessionRequest{SessionId: sessionID})
	return response.GetSession()
}

func (s consoleSource) SearchVault(ctx context.Context, view *ledger.View, publicKey []byte) (*state.Vault, error) {
	return s.Addresses.SearchVault(ctx, &view.View, publicKey)
}

func (s consoleSource) GetDelays() console.Delays {
	return console.Delays{Enrollment: time.Duration(s.Settings.EnrollmentDelay),
		Closing: time.Duration(s.Settings.ClosingDelay)}
}
