// Package telemetry provides a daemon's logger, Prometheus registry, health endpoints and profiles.
package telemetry

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
)

const (
	requestHeaderTimeout = 5 * time.Second
	maxHeaderSize        = 16 << 10
	maxConcurrentScrapes = 4
	// maxConnectionCount keeps the listener's clients from taking the file descriptors of the node's storage.
	maxConnectionCount = 32
)

// ErrNeverReady is wrapped by the readiness error of a node that waiting cannot make ready, such as
// an ejected operator. /readyz then answers 410 instead of 503.
var ErrNeverReady = errors.New("the node will not become ready")

// Telemetry is one daemon's observability state.
type Telemetry struct {
	// Logger adds the node's name to every record.
	Logger *slog.Logger
	// Registry holds the metrics that /metrics serves. Names start with "keyforge_".
	Registry *prometheus.Registry

	readinessCheck atomic.Pointer[func() error]
	closers        []func() error
}

// New returns a Telemetry without a listener or a profiler.
func New(logger *slog.Logger) *Telemetry {
	return &Telemetry{Logger: logger, Registry: prometheus.NewRegistry()}
}

// NewLogger returns the logger that node configures.
func NewLogger(node *config.Node, logOutput io.Writer) (*slog.Logger, error) {
	IgnoreBrokenPipes()
	level, err := node.Log.ParseLevel()
	if err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: redactAttribute}
	var handler slog.Handler = slog.NewTextHandler(logOutput, options)
	if node.Log.Format == "json" {
		handler = slog.NewJSONHandler(logOutput, options)
	}
	return slog.New(handler).With("node", node.Name), nil
}

// Start returns a Telemetry that logs to logOutput, with the listener and the profiler that node
// configures. The caller must call Close.
func Start(node *config.Node, logOutput io.Writer) (*Telemetry, error) {
	logger, err := NewLogger(node, logOutput)
	if err != nil {
		return nil, err
	}
	t := New(logger)
	if node.Telemetry.Listen != "" {
		if err := t.startServer(node.Telemetry); err != nil {
			return nil, err
		}
	}
	if node.Telemetry.ProfileDirectory != "" {
		stopProfiling, err := startProfiling(node.Telemetry.ProfileDirectory, node.Name)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("telemetry.profile_directory: %w", err), t.Close())
		}
		t.closers = append(t.closers, stopProfiling)
	}
	return t, nil
}

// SetReadinessCheck sets the function behind /readyz. check returns nil if the node is ready, and
// otherwise an error that says what the node waits for. It is called from arbitrary goroutines.
func (t *Telemetry) SetReadinessCheck(check func() error) { t.readinessCheck.Store(&check) }

// CheckReadiness returns nil if the node is ready, and otherwise the reason.
func (t *Telemetry) CheckReadiness() error {
	check := t.readinessCheck.Load()
	if check == nil {
		return errors.New("the node is starting")
	}
	return (*check)()
}

// Close stops the listener and writes the profiles.
func (t *Telemetry) Close() error {
	var err error
	for _, closer := range t.closers {
		err = errors.Join(err, closer())
	}
	return err
}

func (t *Telemetry) startServer(settings config.Telemetry) error {
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return fmt.Errorf("telemetry.listen: %w", err)
	}
	server := &http.Server{
		Handler:           t.newHandler(settings.Pprof),
		ReadHeaderTimeout: requestHeaderTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(t.Logger.Handler(), slog.LevelWarn),
	}
	server.SetKeepAlivesEnabled(false) // Idle connections would keep probes waiting at maxConnectionCount.
	go func() {
		if err := server.Serve(netutil.LimitListener(listener, maxConnectionCount)); !errors.Is(err, http.ErrServerClosed) {
			t.Logger.Error("telemetry listener failed", "error", err)
		}
	}()
	t.closers = append(t.closers, server.Close)
	return nil
}

func (t *Telemetry) newHandler(servePprof bool) http.Handler {
	t.Registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyforge_ready", Help: "1 if /readyz succeeds, else 0."},
			func() float64 {
				if t.CheckReadiness() != nil {
					return 0
				}
				return 1
			}),
	)
	mux := http.NewServeMux()
	// A gzip writer would add about 1 MB to the resident size of every packed operator.
	mux.Handle("GET /metrics", promhttp.HandlerFor(t.Registry, promhttp.HandlerOpts{DisableCompression: true,
		MaxRequestsInFlight: maxConcurrentScrapes}))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch err := t.CheckReadiness(); {
		case err == nil:
			fmt.Fprintln(w, "ok")
		case errors.Is(err, ErrNeverReady):
			http.Error(w, err.Error(), http.StatusGone)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	if servePprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}
