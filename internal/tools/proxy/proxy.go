// Package proxy serves the SDK as JSON over HTTP on a Unix socket, so that programs in any language get its
// verification, failover and authorization. docs/proxy.md describes the methods.
package proxy

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fuller-keyforge/keyforge/client"
)

const (
	// transferTimeout bounds the reading of a request, and the writing of a response.
	transferTimeout = 30 * time.Second
	maxHeaderSize   = 8 << 10
)

// Proxy acts for one tenant. Whoever can call it has the tenant's certificate and the proxy's keys.
type Proxy struct {
	Client *client.Client
	// SpendingKey and ApproverKey may be nil. They must be safe for concurrent use.
	SpendingKey, ApproverKey crypto.Signer
	// Timeout is the longest that a call waits without progress.
	Timeout time.Duration
	// ECDSATimeout replaces Timeout, if it is longer, once a call requests an ECDSA signature.
	ECDSATimeout time.Duration

	// shutdown ends when the proxy stops accepting calls.
	shutdown context.Context
}

// call is one request to a method.
type call struct {
	*Proxy
	ctx context.Context
	// timer cancels ctx after timeout.
	timer   *time.Timer
	timeout time.Duration
}

func (c *call) restartTimeout() { c.timer.Reset(c.timeout) }

// extendTimeout is a client.SignOptions.OnStart.
func (c *call) extendTimeout(key *client.Key) {
	if key.Scheme == client.ECDSA {
		c.timeout = max(c.Timeout, c.ECDSATimeout)
		c.restartTimeout()
	}
}

// method decodes a request's body, and returns the value to encode as the response.
type method struct {
	maxRequestSize int64
	serve          func(c *call, body []byte) (any, error)
}

func newMethod[Request, Response any](maxRequestSize int64, serve func(*call, *Request) (Response, error)) method {
	return method{maxRequestSize, func(c *call, body []byte) (any, error) {
		request := new(Request)
		if err := decodeRequest(body, request); err != nil {
			return nil, newArgumentError("request body: %v", err)
		}
		return serve(c, request)
	}}
}

var methods = map[string]method{
	"CreateKey":               newMethod(maxSmallRequestSize, (*call).createKey),
	"GetKey":                  newMethod(maxSmallRequestSize, (*call).getKey),
	"ListKeys":                newMethod(maxSmallRequestSize, (*call).listKeys),
	"CheckKey":                newMethod(maxSmallRequestSize, (*call).checkKey),
	"ReshareKey":              newMethod(maxSmallRequestSize, (*call).reshareKey),
	"GetVault":                newMethod(maxSmallRequestSize, (*call).getVault),
	"ReopenKey":               newMethod(maxSmallRequestSize, (*call).reopenKey),
	"GetAddress":              newMethod(maxSmallRequestSize, (*call).getAddress),
	"GetDescriptor":           newMethod(maxSmallRequestSize, (*call).getDescriptor),
	"Sign":                    newMethod(maxSmallRequestSize, (*call).signMessage),
	"CreatePSBT":              newMethod(maxLargeRequestSize, (*call).createPSBT),
	"SignPSBT":                newMethod(maxLargeRequestSize, (*call).signPSBT),
	"CreateSignatureRequest":  newMethod(maxLargeRequestSize, (*call).createSignatureRequest),
	"ReviewSignatureRequest":  newMethod(maxLargeRequestSize, (*call).reviewSignatureRequest),
	"ApproveSignatureRequest": newMethod(maxLargeRequestSize, (*call).approveSignatureRequest),
	"SubmitSignatureRequest":  newMethod(maxLargeRequestSize, (*call).submitSignatureRequest),
	"ListEvents":              newMethod(maxSmallRequestSize, (*call).listEvents),
	"ListAuditEvents":         newMethod(maxSmallRequestSize, (*call).listAuditEvents),
	"GetSpendingKey":          newMethod(maxSmallRequestSize, (*call).getSpendingKey),
	"GetStatus":               newMethod(maxSmallRequestSize, (*call).getStatus),
}

// Serve answers calls until ctx ends. It then closes listener, and waits for the running calls, each of which
// has its own timeout.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	p.shutdown = ctx
	server := &http.Server{Handler: http.HandlerFunc(p.serveRequest), ReadHeaderTimeout: transferTimeout,
		MaxHeaderBytes: maxHeaderSize}
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	return server.Shutdown(context.WithoutCancel(ctx))
}

func (p *Proxy) serveRequest(writer http.ResponseWriter, request *http.Request) {
	status := http.StatusOK
	response, err := p.callMethod(writer, request)
	var body []byte
	if message, isMessage := response.(proto.Message); err == nil && isMessage {
		body, err = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	} else if err == nil {
		body, err = json.Marshal(response)
	}
	if err != nil {
		status, body = encodeError(err)
	}
	// A failure below means that the caller is gone.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(body, '\n'))
}

func (p *Proxy) callMethod(writer http.ResponseWriter, request *http.Request) (any, error) {
	if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout)); err != nil {
		return nil, err
	}
	selected, exists := methods[strings.TrimPrefix(request.URL.Path, "/")]
	if !exists || request.Method != http.MethodPost || request.URL.RawQuery != "" {
		return nil, newArgumentError("the request is %.16s %.80q, expected a POST of JSON to one of /%s", request.Method,
			request.URL.RequestURI(), strings.Join(slices.Sorted(maps.Keys(methods)), ", /"))
	}
	body, err := readBody(writer, request, selected.maxRequestSize)
	if err != nil {
		return nil, newArgumentError("request body: %v", err)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	c := &call{Proxy: p, ctx: ctx, timeout: p.Timeout,
		timer: time.AfterFunc(p.Timeout, func() { cancel(context.DeadlineExceeded) })}
	defer c.timer.Stop()
	return selected.serve(c, body)
}

// errorClass describes the errors that wrap cause.
type errorClass struct {
	cause  error
	status int
	code   string
}

// errorClasses is ordered, because an error can wrap several causes.
var errorClasses = []errorClass{
	{client.ErrLedgerDiverged, http.StatusConflict, "ledger_diverged"},
	{client.ErrVerification, http.StatusBadGateway, "verification_failed"},
	{client.ErrInvalidArgument, http.StatusBadRequest, "invalid_argument"},
	{client.ErrAccessDenied, http.StatusForbidden, "access_denied"},
	{client.ErrNotFound, http.StatusNotFound, "not_found"},
	{client.ErrConflict, http.StatusConflict, "conflict"},
	{client.ErrTenantSuspended, http.StatusConflict, "tenant_suspended"},
	{client.ErrOverloaded, http.StatusServiceUnavailable, "overloaded"},
	{client.ErrIncomplete, http.StatusServiceUnavailable, "incomplete"},
	{client.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "unavailable"},
}

func encodeError(err error) (status int, body []byte) {
	class := errorClass{status: http.StatusInternalServerError, code: "internal"}
	if index := slices.IndexFunc(errorClasses, func(c errorClass) bool { return errors.Is(err, c.cause) }); index >= 0 {
		class = errorClasses[index]
	}
	body, _ = json.Marshal(map[string]string{"code": class.code, "message": err.Error()}) // Strings always encode.
	return class.status, body
}

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", client.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

func requireKey(key crypto.Signer, flag string) error {
	if key == nil {
		return fmt.Errorf("%w: the proxy was started without %s", client.ErrAccessDenied, flag)
	}
	return nil
}
