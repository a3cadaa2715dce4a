package adversary

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// nodeAPIHost is the loopback address to which the node's own API moves. It keeps its port.
	nodeAPIHost = "127.255.255.1"
	// callerHeader lets a replica call the API on behalf of any client.
	callerHeader = "Keyforge-Caller"
)

// apiProxy takes the API address of a lying replica, forges the keys that verifying clients request, and
// serves stale states.
type apiProxy struct {
	replica *Replica
	*daemon.Environment
	node         *apilink.Link
	attemptCount atomic.Uint64
	// staleResponses holds the body of the first response about each vault or spending key, by caller and request.
	staleResponses sync.Map
}

// keyResponse is a response with one key.
type keyResponse interface {
	proto.Message
	GetCertificate() *keyforgev1.KeyCertificate
	GetLedger() *keyforgev1.LedgerProof
}

type keyRequest interface {
	proto.Message
	GetPin() *keyforgev1.Pin
}

// serveAPIProxy answers requests until listener is closed.
func serveAPIProxy(listener net.Listener, nodeAddress string, replica *Replica, environment *daemon.Environment) error {
	own, err := identity.New(environment.Keys.SigningKey)
	if err != nil {
		return err
	}
	own.SetAuthority(environment.Authority)
	p := &apiProxy{replica: replica, Environment: environment,
		node: apilink.New(apilink.Options{Address: nodeAddress, TLS: own.NewDialConfig(own.GetPublicKey())})}
	defer p.node.Close()
	errorLog := slog.NewLogLogger(environment.Logger.Handler(), slog.LevelDebug)
	proxy := &httputil.ReverseProxy{Transport: p, ErrorLog: errorLog, FlushInterval: -1,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: nodeAddress})
			caller, _ := identity.GetPeerKey(*request.In.TLS) // The node refuses the zero key.
			request.Out.Header.Set(callerHeader, cmp.Or(request.In.Header.Get(callerHeader), caller.String()))
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }}
	server := &http.Server{Handler: proxy, TLSConfig: own.NewServerConfig(), ErrorLog: errorLog,
		ReadHeaderTimeout: time.Minute}
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return server.Close()
}

// RoundTrip implements http.RoundTripper.
func (p *apiProxy) RoundTrip(call *http.Request) (*http.Response, error) {
	var request keyRequest
	var response keyResponse
	switch call.URL.Path {
	case keyforgev1.KeyforgeServiceCreateKeyProcedure:
		request, response = new(keyforgev1.CreateKeyRequest), new(keyforgev1.CreateKeyResponse)
	case keyforgev1.KeyforgeServiceGetKeyProcedure:
		request, response = new(keyforgev1.GetKeyRequest), new(keyforgev1.GetKeyResponse)
	case keyforgev1.KeyforgeServiceGetVaultProcedure, keyforgev1.KeyforgeServiceGetSpendingKeyProcedure:
		return p.repeatFirstResponse(call)
	default:
		return p.node.Do(call)
	}
	isDecoded := decodeBody(&call.Body, request)
	result, err := p.node.Do(call)
	if err != nil || !isDecoded || !decodeBody(&result.Body, response) || response.GetCertificate().GetIssue() == nil {
		return result, err
	}
	p.forgeResponse(call.Context(), request.GetPin(), response)
	encoded, err := proto.Marshal(response)
	replaceBody(result, encoded)
	return result, err
}

func replaceBody(response *http.Response, body []byte) {
	response.Header.Del("Content-Length")
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
}

// repeatFirstResponse hides every later change of a vault's state or of a spending key.
func (p *apiProxy) repeatFirstResponse(call *http.Request) (*http.Response, error) {
	var request keyforgev1.GetVaultRequest // A GetSpendingKeyRequest has no vault ID.
	if call.URL.Path == keyforgev1.KeyforgeServiceGetVaultProcedure && !decodeBody(&call.Body, &request) {
		return p.node.Do(call)
	}
	result, err := p.node.Do(call)
	if err != nil || result.StatusCode != http.StatusOK {
		return result, err
	}
	body, err := io.ReadAll(result.Body)
	key := [...]string{call.Header.Get(callerHeader), call.Header.Get("Content-Type"), call.URL.Path, request.GetVaultId()}
	first, _ := p.staleResponses.LoadOrStore(key, body)
	p.Loop.Do(func() {
		if !bytes.Equal(first.([]byte), body) && p.replica.drawAttack(1) {
			body = first.([]byte)
			p.replica.reportAttack("stale-response", cheat.StageInjected)
		}
	})
	err = errors.Join(err, result.Body.Close())
	replaceBody(result, body)
	return result, err
}

// decodeBody reports whether body holds a binary message, and replaces it with an unread copy.
func decodeBody(body *io.ReadCloser, decoded proto.Message) bool {
	content, err := io.ReadAll(*body)
	err = errors.Join(err, (*body).Close(), proto.Unmarshal(content, decoded))
	*body = io.NopCloser(bytes.NewReader(content))
	return err == nil
}

// forgeResponse substitutes another tenant's key or an uncommitted one, in turn, if it can obtain that.
func (p *apiProxy) forgeResponse(ctx context.Context, pin *keyforgev1.Pin, response keyResponse) {
	r, isDrawn := p.replica, false
	p.Loop.Do(func() { isDrawn = r.drawAttack(1) })
	if !isDrawn {
		return
	}
	name, substitute := "return-uncommitted-key", p.substituteUncommittedKey
	if p.attemptCount.Add(1)%2 == 0 {
		name, substitute = "return-foreign-key", p.substituteForeignKey
	}
	if substitute(ctx, pin, response) {
		p.Loop.Do(func() { r.reportAttack(name, cheat.StageInjected) })
	}
}

func (p *apiProxy) substituteForeignKey(ctx context.Context, pin *keyforgev1.Pin, response keyResponse) bool {
	certificate := response.GetCertificate()
	for _, tenant := range p.Genesis.Tenants {
		if tenant.Name == certificate.GetTenant() {
			continue
		}
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(callerHeader, tenant.Key.String())
		foreign, err := p.node.Service.GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: certificate.GetVaultId(), Pin: pin,
			Query: &keyforgev1.KeyQuery{Certificate: true}})
		if err == nil {
			proto.Reset(certificate)
			proto.Merge(certificate, foreign.GetCertificate())
			proto.Reset(response.GetLedger())
			proto.Merge(response.GetLedger(), foreign.GetLedger())
			return true
		}
	}
	return false
}

func (p *apiProxy) substituteUncommittedKey(ctx context.Context, pin *keyforgev1.Pin, response keyResponse) bool {
	r, certificate, proof := p.replica, response.GetCertificate(), response.GetLedger()
	substitutions, isStarted := make(chan func(), 1), false
	forgeCertificate := func(descriptor *protocol.Descriptor, issue *record.Issue) {
		if branch, err := r.forgeBranch(pin.GetSize(), issue); !r.logFailure(err) {
			substitutions <- func() {
				entry := branch.getCertifiedEntry()
				certificate.LedgerIndex, certificate.SessionDescriptor, certificate.Credentials = entry.Index,
					wire.Encode(descriptor), nil
				certificate.Issue = &keyforgev1.ProvedEntry{Entry: entry.Entry, InclusionProof: entry.Proof}
				proof.Checkpoint, proof.ConsistencyProof = wire.Encode(&entry.Checkpoint), branch.ConsistencyProof
			}
		}
	}
	p.Loop.Do(func() {
		view := r.node.GetView()
		if vault, err := view.FindVault(log.Owner{Tenant: certificate.GetTenant(),
			VaultID: certificate.GetVaultId()}); err == nil {
			t := r.loadTarget(view, vault)
			isStarted = t != nil && r.startUncommittedSession(t, forgeCertificate)
		}
	})
	if isStarted {
		select {
		case substitute := <-substitutions:
			substitute()
			return true
		case <-time.After(uncommittedTimeout):
		case <-ctx.Done():
		}
	}
	return false
}
