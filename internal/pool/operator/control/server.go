package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	statusPath = "/v1/status"
	sharesPath = "/v1/shares"
	epochsPath = "/v1/epochs"
	replayPath = "/v1/replay"
	resetPath  = "/v1/reset"

	requestHeaderTimeout = 5 * time.Second
	maxHeaderSize        = 4 << 10
)

// errorByStatus lists the errors that an HTTP status stands for.
var errorByStatus = map[int]error{http.StatusNotFound: ErrNotFound, http.StatusServiceUnavailable: ErrUnavailable}

// listItem is one line of a share listing. The last line has no share, so that truncation is detected.
type listItem struct {
	Share *Share `json:"share,omitempty"`
	Error string `json:"error,omitempty"`
}

// Listen creates the control socket of dataDirectory, and replaces one that a crashed daemon left.
// The caller must hold the data directory's lock.
func Listen(dataDirectory string) (net.Listener, error) {
	directory := filepath.Join(dataDirectory, socketDirectoryName)
	if err := errors.Join(os.RemoveAll(directory), fileio.CreateDirectory(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	listener, err := callWithSocketAddress(dataDirectory, func(address string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: address, Net: "unix"})
	})
	if err != nil {
		return nil, fmt.Errorf("create the control socket in %s: %w", directory, err)
	}
	listener.SetUnlinkOnClose(false) // The address may name a descriptor that is closed by then.
	if err := fileio.InheritOwner(filepath.Join(directory, socketName)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// maxConnectionCount keeps the socket's clients from taking the file descriptors of the operator's storage.
const maxConnectionCount = 32

// Serve answers requests until ctx ends, then closes listener and waits for the calls to service.
func Serve(ctx context.Context, listener net.Listener, service Service) error {
	var connections sync.WaitGroup
	server := &http.Server{
		Handler: newHandler(service), ReadHeaderTimeout: requestHeaderTimeout, MaxHeaderBytes: maxHeaderSize,
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed:
				connections.Done()
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	server.SetKeepAlivesEnabled(false)
	err := server.Serve(netutil.LimitListener(listener, maxConnectionCount))
	_ = server.Close() // Closing the connections cancels their requests.
	connections.Wait()
	if !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("control socket: %w", err)
	}
	return nil
}

func newHandler(service Service) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, func(w http.ResponseWriter, r *http.Request) {
		status, err := service.GetStatus(r.Context())
		writeResponse(w, status, err)
	})
	mux.HandleFunc("POST "+epochsPath, func(w http.ResponseWriter, r *http.Request) {
		status, err := service.RotateEpoch(r.Context())
		writeResponse(w, status, err)
	})
	mux.HandleFunc("POST "+replayPath, func(w http.ResponseWriter, r *http.Request) {
		status, err := service.ReplayOutcomes(r.Context())
		writeResponse(w, status, err)
	})
	mux.HandleFunc("POST "+resetPath, func(w http.ResponseWriter, r *http.Request) {
		status, err := service.ResetCheckpoint(r.Context())
		writeResponse(w, status, err)
	})
	mux.HandleFunc("GET "+sharesPath+"/{public_key}", func(w http.ResponseWriter, r *http.Request) {
		publicKey, err := ParsePublicKey(r.PathValue("public_key"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		share, err := exportShare(r, service, publicKey)
		writeResponse(w, share, err)
	})
	mux.HandleFunc("GET "+sharesPath, func(w http.ResponseWriter, r *http.Request) {
		encoder := json.NewEncoder(w)
		var last listItem
		if err := service.ListShares(r.Context(), func(share Share) error {
			return encoder.Encode(listItem{Share: &share})
		}); err != nil {
			last.Error = err.Error()
		}
		_ = encoder.Encode(last) // Fails only if the client has disconnected.
	})
	return mux
}

func exportShare(r *http.Request, service Service, publicKey []byte) (*Share, error) {
	if !r.URL.Query().Has("grant") {
		return service.ExportShare(r.Context(), publicKey, nil)
	}
	grant, err := protocol.ParseGrant(r.URL.Query().Get("grant"))
	if err != nil {
		return nil, err
	}
	return service.ExportShare(r.Context(), publicKey, grant)
}

func writeResponse(w http.ResponseWriter, result any, err error) {
	if err == nil {
		_ = json.NewEncoder(w).Encode(result) // Fails only if the client has disconnected.
		return
	}
	status := http.StatusInternalServerError
	for candidate, sentinel := range errorByStatus {
		if errors.Is(err, sentinel) {
			status = candidate
		}
	}
	http.Error(w, err.Error(), status)
}
