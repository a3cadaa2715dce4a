package apiserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	maxConnectionCount = 4096
	// writeTimeout bounds a unary request, including its wait, and the write of each chunk of a stream.
	writeTimeout = 2 * time.Minute
	// maxCallerBytes bounds the estimated memory of one caller's concurrent requests.
	maxCallerBytes   = 256 << 20
	callerRetryDelay = 100 * time.Millisecond
	// unknownKeyRate limits the read barriers per second, and their burst, for keys that the local ledger lacks.
	unknownKeyRate = 100
)

type authenticationTimerKey struct{}

// startAuthenticationTimer closes the connection unless a request on it authenticates within headerTimeout.
// TLS accepts any self-signed certificate, so idle connections of unknown peers could otherwise hold every slot.
func startAuthenticationTimer(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, authenticationTimerKey{}, time.AfterFunc(headerTimeout, func() {
		_ = connection.Close()
	}))
}

func stopAuthenticationTimer(ctx context.Context) {
	ctx.Value(authenticationTimerKey{}).(*time.Timer).Stop()
}

// estimateRequestBytes returns the memory that a request holds until its caller has read the response.
func estimateRequestBytes(procedure string) int {
	switch procedure {
	case keyforgev1.KeyforgeServiceCreateKeyProcedure, keyforgev1.KeyforgeServiceGetKeyProcedure,
		keyforgev1.KeyforgeServiceReshareKeyProcedure, keyforgev1.KeyforgeServiceGetSessionProcedure:
		return 32 << 10
	case keyforgev1.KeyforgeServiceListKeysProcedure, keyforgev1.KeyforgeServiceExportLedgerProcedure,
		keyforgev1.KeyforgeServiceBackUpRefereeProcedure:
		return 16 << 20
	default:
		return 512 << 10
	}
}

// callerMemory accounts for the running requests of each caller. The zero value is empty.
type callerMemory struct {
	mutex         sync.Mutex
	reservedBytes map[signature.PublicKey]int
}

func (m *callerMemory) reserveBytes(key signature.PublicKey, byteCount int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reservedBytes[key]+byteCount > maxCallerBytes {
		return &refusal.Error{Reason: refusal.Overloaded, RetryAfter: callerRetryDelay,
			Message: "this certificate has too many concurrent requests on this replica; read their responses first"}
	}
	if m.reservedBytes == nil {
		m.reservedBytes = make(map[signature.PublicKey]int)
	}
	m.reservedBytes[key] += byteCount
	return nil
}

func (m *callerMemory) releaseBytes(key signature.PublicKey, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes[key] -= byteCount
}

// streamWriter restarts writeTimeout at each write, so that a stream ends only if its caller stops reading.
type streamWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func extendWriteTimeout(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(streamWriter{response, http.NewResponseController(response)}, request)
	})
}

func (w streamWriter) Write(data []byte) (int, error) {
	if err := w.controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which Connect requires for a stream.
func (w streamWriter) Flush() {
	_ = w.controller.Flush() // The next Write reports the error.
}
