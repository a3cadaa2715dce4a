package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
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

// failingCommand fails during the first 2 hours, and records the times of those runs.
type failingCommand struct {
	signature.Signer
	startTime    time.Time
	failureTimes []time.Duration
}

func (c *failingCommand) runCommand(context.Context, int) error {
	if elapsed := time.Since(c.startTime); elapsed < 2*time.Hour {
		c.failureTimes = append(c.failureTimes, elapsed.Truncate(time.Minute))
		return fmt.Errorf("%w: wrong PIN", identity.ErrCertificateCommand)
	}
	return nil
}

func (c *failingCommand) SignDigest(digest [32]byte) (signature.Signature, error) {
	if c.runCommand(context.Background(), 0) != nil {
		return signature.Signature{}, errors.New("wrong PIN")
	}
	return c.Signer.SignDigest(digest)
}

func TestFollowingArchiveOutlastsAFailedCommandAndRarelyRepeatsIt(t *testing.T) {
	for _, operation := range []string{"secret", "page", "record"} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplicas()
			key := protocoltest.NewKey(r.Genesis.Administrators[0].Name)
			command := &failingCommand{Signer: key, startTime: time.Now()}
			options := archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: r.memory.Archive, Key: key,
				CheckStorage: func(context.Context, *ledger.View) error { return nil }, Logger: slog.New(slog.DiscardHandler)}
			if r.intercept = command.runCommand; operation == "record" {
				options.Key, r.intercept = command, func(context.Context, int) error {
					time.Sleep(time.Minute) // Fewer requests make the test faster.
					return nil
				}
			}
			r.retireEpoch()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour+5*time.Minute)
			defer cancel()
			if operation == "secret" {
				if _, _, err := archiver.FetchSecret(ctx, options); err != nil {
					t.Errorf("FetchSecret returned %v", err)
				}
			} else {
				options.Timeout = time.Hour
				err := archiver.New(options).FollowLedger(ctx)
				if ctx.Err() == nil || r.getRecordedSize() == 0 {
					t.Errorf("%s: FollowLedger returned %v, and recorded %d entries", operation, err, r.getRecordedSize())
				}
			}
			var delays []time.Duration
			for _, failureTime := range command.failureTimes {
				delays = append(delays, failureTime-command.failureTimes[0])
			}
			if expected := []time.Duration{0, time.Minute, time.Hour + time.Minute}; !slices.Equal(delays, expected) {
				t.Errorf("%s: the command has failed %d times, expected at %v", operation, len(delays), expected)
			}
		})
	}
}

// intermittentSigner fails every second signature, and records the times of those.
type intermittentSigner struct {
	signature.Signer
	callCount    int
	failureTimes []time.Time
}

func (s *intermittentSigner) SignDigest(digest [32]byte) (signature.Signature, error) {
	if s.callCount++; s.callCount%2 == 1 {
		s.failureTimes = append(s.failureTimes, time.Now())
		return signature.Signature{}, errors.New("the device is busy")
	}
	return s.Signer.SignDigest(digest)
}

func TestSuccessfulSignatureResetsTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas()
		r.dropsRecords = true // The archive keeps needing a signature.
		r.retireEpoch()
		key := &intermittentSigner{Signer: protocoltest.NewKey(r.Genesis.Administrators[0].Name)}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute+30*time.Second)
		defer cancel()
		err := archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: r.memory.Archive, Key: key,
			CheckStorage: func(context.Context, *ledger.View) error { return nil }, Timeout: time.Hour,
			Logger: slog.New(slog.DiscardHandler)}).FollowLedger(ctx)
		if ctx.Err() == nil || len(key.failureTimes) != 4 {
			t.Errorf("FollowLedger returned %v after failures at %v, expected 4 at intervals of a minute", err,
				key.failureTimes)
		}
	})
}

// failingSubmission fails each record's submission with the error of the certificate's command.
type failingSubmission struct {
	*replicas
	submitCount int
}

func (s *failingSubmission) SubmitBackupRecord(context.Context, int, []byte) error {
	s.submitCount++
	return fmt.Errorf("%w: wrong PIN", identity.ErrCertificateCommand)
}

// With --key, the record's key and the certificate's can be on different devices.
func TestSignatureOfAnotherKeyKeepsTheCertificatesBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &failingSubmission{replicas: newReplicas()}
		r.retireEpoch()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		err := archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: r.memory.Archive,
			CheckStorage: func(context.Context, *ledger.View) error { return nil }, Timeout: time.Hour,
			Key:    protocoltest.NewKey(r.Genesis.Administrators[0].Name),
			Logger: slog.New(slog.DiscardHandler)}).FollowLedger(ctx)
		if ctx.Err() == nil || r.submitCount != 2 {
			t.Errorf("FollowLedger returned %v after %d submissions, expected 2", err, r.submitCount)
		}
	})
}
