package cli

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/console"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

func newConsoleCommand() *cobra.Command {
	var port uint16
	cmd := newClientCommand(&cobra.Command{
		Use:   "console",
		Short: "Open the referee's read-only web console through a local link",
		Long: `Browsers cannot present Ed25519 client certificates, so this command relays the console to a secret
loopback URL, with the profile's administrator or auditor certificate, until SIGINT.`,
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
	defer relay.certificates.Close()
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
	client       *client.Client
	endpoints    []string
	transport    *http.Transport
	token        string
	certificates *identity.CertificateSource
}

func newConsoleRelay(call *clientInvocation) (*consoleRelay, error) {
	profile := call.settings
	genesis, err := protocol.ParseGenesis(profile.Genesis)
	if err != nil {
		return nil, err
	}
	tracker := protocol.NewAuthorityTracker(genesis)
	validity.LearnAuthority(tracker, call.client.ListAuthorityChanges())
	certificate := profile.Certificate.GetTLSCertificate()
	key := signature.PublicKey(certificate.PrivateKey.(crypto.Signer).Public().(ed25519.PublicKey))
	// Only a replica knows the roles of keys that the genesis lacks.
	if protocol.ContainsParty(genesis.Tenants, key) && !tracker.GetAuthority().HasListedAdministratorKey(key) {
		return nil, fmt.Errorf("%w: the console needs an administrator's profile, or an auditor's", client.ErrAccessDenied)
	}
	certificates := identity.NewCertificateSource(certificate, call.timeout)
	dialReplica := func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, err := certificates.GetCertificate(); err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return &consoleRelay{client: call.client, endpoints: profile.Endpoints, token: rand.Text(), certificates: certificates,
		transport: &http.Transport{DialContext: dialReplica, TLSClientConfig: certificates.NewReplicaClientConfig(tracker),
			TLSHandshakeTimeout: call.timeout, ResponseHeaderTimeout: call.timeout}}, nil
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
	r.relayPage(response, request, endpoint, page)
}

func (r *consoleRelay) relayPage(response http.ResponseWriter, request *http.Request, endpoint, page string) {
	(&httputil.ReverseProxy{Transport: r.transport, ErrorHandler: writeRelayError, ModifyResponse: checkConsoleResponse,
		Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.Out.Header.Del("Cookie")
			relayed.Out.URL, relayed.Out.Host = &url.URL{Scheme: "https", Host: endpoint, Path: console.Path + page,
				RawQuery: request.URL.RawQuery}, ""
		}}).ServeHTTP(response, request)
	if response.Header().Get(apilink.LeaderHeader) == "" {
		r.transport.CloseIdleConnections() // Behind a load balancer, a new connection can reach another replica.
	}
}

// consoleRefusal is an error response of a replica that is not a page of the console.
type consoleRefusal struct {
	statusCode int
	body       []byte
}

func (r *consoleRefusal) Error() string {
	return fmt.Sprintf("The replica refuses the request: %s", r.body)
}

func checkConsoleResponse(response *http.Response) error {
	if response.StatusCode < http.StatusBadRequest || response.Header.Get("Content-Type") == console.HTMLType {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // A partial body still helps the reader.
	return &consoleRefusal{response.StatusCode, body}
}

// writeRelayError responds with a page that retries, so that an open console recovers with the referee.
func writeRelayError(response http.ResponseWriter, _ *http.Request, err error) {
	switch refused, isRefusal := errors.AsType[*consoleRefusal](err); {
	case errors.Is(err, client.ErrAccessDenied):
		console.WriteErrorPage(response, http.StatusForbidden, fmt.Sprint("The referee refuses this profile: ", err))
	case isRefusal:
		console.WriteErrorPage(response, refused.statusCode, refused.Error())
	default:
		console.WriteErrorPage(response, http.StatusServiceUnavailable, fmt.Sprint("No referee replica answers: ", err))
	}
}

// selectEndpoint returns the first replica that knows a leader or, if there is none, the first that answers.
// A stable choice lets one replica continue its scan of key margins.
func (r *consoleRelay) selectEndpoint(ctx context.Context) (string, error) {
	const gracePeriod = 500 * time.Millisecond // For the other replicas, after the first response.
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	hasLeader, probeErrors := make([]bool, len(r.endpoints)), make([]error, len(r.endpoints))
	var probes sync.WaitGroup
	for index := range r.endpoints {
		probes.Go(func() {
			status, err := r.client.GetReplicaStatus(ctx, index)
			hasLeader[index], probeErrors[index] = status.GetLeader() != "", err
			if err == nil {
				time.AfterFunc(gracePeriod, cancel)
			}
		})
	}
	probes.Wait()
	for _, index := range []int{slices.Index(hasLeader, true), slices.Index(probeErrors, nil)} {
		if index >= 0 {
			return r.endpoints[index], nil
		}
	}
	isDenied := func(err error) bool { return errors.Is(err, client.ErrAccessDenied) }
	return "", probeErrors[max(0, slices.IndexFunc(probeErrors, isDenied))]
}
