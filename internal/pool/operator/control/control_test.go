package control

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var testShare = Share{PublicKey: bytes.Repeat([]byte{2}, 32), Curve: group.Ed25519, Generation: 1, Index: 7,
	Share: []byte{0xc0, 0xff, 0xee}}

// fakeService fails with err. Its listing has two shares before that.
type fakeService struct{ err error }

func (s fakeService) GetStatus(context.Context) (*Status, error) {
	return &Status{Name: "status"}, s.err
}

func (s fakeService) RotateEpoch(context.Context) (*Status, error) {
	return &Status{Name: "rotate"}, s.err
}

func (s fakeService) ReplayOutcomes(context.Context) (*Status, error) {
	return &Status{Name: "replay"}, s.err
}

func (s fakeService) ResetCheckpoint(context.Context) (*Status, error) {
	return &Status{Name: "reset"}, s.err
}

func (s fakeService) ExportShare(_ context.Context, publicKey []byte, _ *protocol.Grant) (*Share, error) {
	share := testShare
	share.PublicKey = publicKey
	return &share, s.err
}

func (s fakeService) ListShares(_ context.Context, visit func(Share) error) error {
	return errors.Join(visit(testShare), visit(testShare), s.err)
}

func startServer(t *testing.T, directory string, service Service) (stop func()) {
	listener, err := Listen(directory)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, service) }()
	return func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	}
}

func TestCallsReachService(t *testing.T) {
	directory := t.TempDir()
	if runtime.GOOS == "linux" {
		directory = filepath.Join(directory, strings.Repeat("d", 2*maxSocketPathSize))
		if err := os.Mkdir(directory, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	defer startServer(t, directory, fakeService{})()
	if info, err := os.Stat(filepath.Join(directory, socketDirectoryName)); err != nil || info.Mode().Perm() != 0o700 {
		t.Fatalf("the socket's directory is %v, error %v", info, err)
	}
	client := NewClient(directory)
	if share, err := client.ExportShare(t.Context(), testShare.PublicKey, nil); err != nil ||
		!reflect.DeepEqual(*share, testShare) {
		t.Errorf("exported %v, error %v", share, err)
	}
	if _, err := client.ExportShare(t.Context(), []byte{1}, nil); err == nil ||
		!strings.Contains(err.Error(), "expected 64") {
		t.Errorf("error for a short public key is %v", err)
	}
	for expected, call := range map[string]func(context.Context) (*Status, error){
		"status": client.GetStatus, "rotate": client.RotateEpoch,
		"replay": client.ReplayOutcomes, "reset": client.ResetCheckpoint,
	} {
		if status, err := call(t.Context()); err != nil || status.Name != expected {
			t.Errorf("%s returned %v, error %v", expected, status, err)
		}
	}
	var listed []Share
	err := client.ListShares(t.Context(), func(share Share) error { listed = append(listed, share); return nil })
	if err != nil || !reflect.DeepEqual(listed, []Share{testShare, testShare}) {
		t.Errorf("listed %v, error %v", listed, err)
	}
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	directory := t.TempDir()
	client := NewClient(directory)
	for _, sentinel := range []error{ErrNotFound, ErrUnavailable} {
		if _, err := client.GetStatus(t.Context()); !errors.Is(err, ErrNotRunning) {
			t.Fatalf("error without a daemon is %v", err)
		}
		cause := fmt.Errorf("%w: detail", sentinel)
		stop := startServer(t, directory, fakeService{cause})
		if _, err := client.ExportShare(t.Context(), testShare.PublicKey, nil); !errors.Is(err, sentinel) ||
			err.Error() != cause.Error() {
			t.Errorf("error is %v, expected %v", err, cause)
		}
		if err := client.ListShares(t.Context(), func(Share) error { return nil }); err == nil {
			t.Error("a listing that failed after two shares reports success")
		}
		stop()
	}
}

func TestShareIsRedacted(t *testing.T) {
	var output strings.Builder
	fmt.Fprintf(&output, "%v %+v %#v %x", testShare, &testShare, testShare, testShare)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("", "share", testShare, "pointer", &testShare)
	if text := output.String(); strings.Contains(text, "c0ffee") || strings.Contains(text, "192 255") ||
		strings.Contains(text, "0xc0") {
		t.Fatalf("output contains the share: %s", text)
	}
}

func FuzzParsePublicKey(f *testing.F) {
	f.Add(strings.Repeat("aB", 33))
	f.Fuzz(func(t *testing.T, text string) {
		if publicKey, err := ParsePublicKey(text); err == nil && (!strings.EqualFold(hex.EncodeToString(publicKey), text) ||
			len(publicKey) > MaxPublicKeySize) {
			t.Fatalf("%q parses to %x", text, publicKey)
		}
	})
}
