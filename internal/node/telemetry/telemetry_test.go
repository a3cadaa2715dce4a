package telemetry

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
)

func expectResponse(t *testing.T, handler http.Handler, path string, expectedStatus int, expectedText string) {
	t.Helper()
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	if recorder.Code != expectedStatus || !strings.Contains(recorder.Body.String(), expectedText) {
		t.Fatalf("%s returned %d %q, expected %d with %q", path, recorder.Code, recorder.Body, expectedStatus, expectedText)
	}
}

func TestReadinessGivesTheReason(t *testing.T) {
	telemetry := New(slog.New(slog.DiscardHandler))
	handler := telemetry.newHandler(false)
	expectResponse(t, handler, "/livez", http.StatusOK, "ok")
	expectResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "starting")

	reason := errors.New("no leader")
	telemetry.SetReadinessCheck(func() error { return reason })
	expectResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "no leader")
	expectResponse(t, handler, "/metrics", http.StatusOK, "keyforge_ready 0")
	reason = fmt.Errorf("%w: ejected", ErrNeverReady)
	expectResponse(t, handler, "/readyz", http.StatusGone, "ejected")
	reason = nil
	expectResponse(t, handler, "/readyz", http.StatusOK, "ok")
	expectResponse(t, handler, "/metrics", http.StatusOK, "keyforge_ready 1")
}

func TestPprofIsOptIn(t *testing.T) {
	expectResponse(t, New(slog.Default()).newHandler(false), "/debug/pprof/", http.StatusNotFound, "")
	expectResponse(t, New(slog.Default()).newHandler(true), "/debug/pprof/", http.StatusOK, "heap")
}

func TestStartAppliesLogAndProfileSettings(t *testing.T) {
	var log bytes.Buffer
	directory := t.TempDir()
	telemetry, err := Start(&config.Node{
		Name: "node-1", Log: config.Log{Level: "warn", Format: "json"},
		Telemetry: config.Telemetry{Listen: "127.0.0.1:0", ProfileDirectory: directory},
	}, &log)
	if err != nil {
		t.Fatal(err)
	}
	telemetry.Logger.Info("hidden")
	telemetry.Logger.Warn("shown")
	if err := telemetry.Close(); err != nil {
		t.Fatal(err)
	}
	if text := log.String(); strings.Contains(text, "hidden") || !strings.Contains(text, `"msg":"shown","node":"node-1"`) {
		t.Fatalf("the log is %q", text)
	}
	for _, name := range []string{"node-1.cpu.pprof", "node-1.heap.pprof"} {
		if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", name, err)
		}
	}
}
