package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
)

// failingCertificate fails each request with the error of the certificate's command.
type failingCertificate struct {
	*replicas
	cause        error
	requestCount int
}

func (r *failingCertificate) ReadArchivePage(
	context.Context, int, *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	r.requestCount++
	return nil, fmt.Errorf("%w: %w", identity.ErrCertificateCommand, r.cause)
}

func TestCertificateCommandIsRepeatedOnlyAfterItsTimeout(t *testing.T) {
	for cause, isRepeated := range map[error]bool{errors.New("wrong PIN"): false, context.DeadlineExceeded: true} {
		synctest.Test(t, func(t *testing.T) {
			r := &failingCertificate{replicas: newReplicas(), cause: cause}
			_, _, err := archiver.FetchSecret(t.Context(), archiver.Options{Replicas: r, Genesis: r.Genesis,
				Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)})
			if !errors.Is(err, cause) || (r.requestCount > 1) != isRepeated ||
				errors.Is(err, client.ErrUnavailable) != isRepeated {
				t.Errorf("%v yields the error %v after %d requests", cause, err, r.requestCount)
			}
		})
	}
}
