package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/console"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/validity"
)

func newConsoleCommand() *cobra.Command {
	var port uint16
	cmd := newClientCommand(&cobra.Command{
		Use:   "console",
		Short: "Open the referee's read-only web console through a local link",
		Long: `Browsers cannot present Ed25519 client certificates, so this command relays the console to a secret
loopback URL, with the profile's administrator certificate, until SIGINT.`,
		Args: cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error { return serveConsole(ctx, call, port) })
	cmd.Flags().Uint16Var(&port, "port", 0, "loopback `PORT` of the link (default: a free one)")
	return cmd
}

func serveConsole(ctx context.Context, call *clientInvocation, port uint16) error {
	relay, err := newConsoleRelay(call)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	link := fmt.Sprintf("http://%s/%s/", listener.Addr(), relay.token)
	if call.json {
		err = printJSONLine(call.stdout, map[string]string{"url": link})
	} else {
		_, err = fmt.Fprintln(call.stdout, link)
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	const maxHeaderSize = 64 << 10 // A browser sends the cookies of every other server on 127.0.0.1.
	server := &http.Server{ReadHeaderTimeout: readTimeout, MaxHeaderBytes: maxHeaderSize, Handler: relay}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports the result.
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// consoleRelay forwards GET /TOKEN/PAGE to a replica's console.
type consoleRelay struct {
	client    *client.Client
	endpoints []string
	transport *http.Transport
	token     string
	// endpointIndex is that of the replica that served last, which holds the scan of key margins.
	endpointIndex atomic.Int64
}

func newConsoleRelay(call *clientInvocation) (*consoleRelay, error) {
	profile := call.settings
	genesis, err := protocol.ParseGenesis(profile.Genesis)
	if err != nil {
		return nil, err
	}
	tracker := protocol.NewAuthorityTracker(genesis)
	validity.LearnAuthority(tracker, call.client.ListAuthorityChanges())
	key := signature.PublicKey(profile.Certificate.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey))
	// Only a replica knows the roles of keys that the genesis lacks.
	if protocol.ContainsParty(genesis.Tenants, key) && !tracker.GetAuthority().HasListedAdministratorKey(key) {
		return nil, fmt.Errorf("%w: the console needs an administrator's profile, or an auditor's", client.ErrAccessDenied)
	}
	return &consoleRelay{client: call.client, endpoints: profile.Endpoints, token: rand.Text(), transport: &http.Transport{
		TLSClientConfig: identity.NewReplicaClientConfig(profile.Certificate, tracker), TLSHandshakeTimeout: call.timeout,
		ResponseHeaderTimeout: call.timeout}}, nil
}

func (r *consoleRelay) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	token, page, hasPage := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if request.Method != http.MethodGet || subtle.ConstantTimeCompare([]byte(token), []byte(r.token)) != 1 ||
		strings.ContainsAny(page, "/.") {
		http.NotFound(response, request)
		return
	}
	if !hasPage {
		http.Redirect(response, request, "/"+r.token+"/", http.StatusFound)
		return
	}
	endpoint, err := r.selectEndpoint(request.Context())
	if err != nil {
		writeRelayError(response, request, err)
		return
	}
	(&httputil.ReverseProxy{Transport: r.transport, ErrorHandler: writeRelayError,
		Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.Out.Header.Del("Cookie")
			relayed.Out.URL, relayed.Out.Host = &url.URL{Scheme: "https", Host: endpoint, Path: console.Path + page,
				RawQuery: request.URL.RawQuery}, ""
		}}).ServeHTTP(response, request)
}

// writeRelayError keeps the browser reloading, so that an open console recovers with the referee.
func writeRelayError(response http.ResponseWriter, _ *http.Request, err error) {
	response.Header().Set("Refresh", "5")
	http.Error(response, fmt.Sprintf("No referee replica answers: %v\nThis page retries every 5 seconds.", err),
		http.StatusServiceUnavailable)
}

// selectEndpoint returns a replica that knows a leader or, if there is none, any replica that answers.
func (r *consoleRelay) selectEndpoint(ctx context.Context) (endpoint string, err error) {
	firstIndex := int(r.endpointIndex.Load())
	for offset := range r.endpoints {
		index := (firstIndex + offset) % len(r.endpoints)
		probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
		status, probeErr := r.client.GetReplicaStatus(probe, index)
		if cancel(); probeErr != nil {
			err = probeErr
			continue
		}
		r.endpointIndex.Store(int64(index))
		if endpoint = r.endpoints[index]; status.GetLeader() != "" {
			break
		}
	}
	if endpoint == "" {
		return "", err
	}
	return endpoint, nil
}
