package cli

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/console"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

func newConsoleCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "console", Short: "Open the referee's read-only web console through a local link", Args: cobra.NoArgs,
		Long: `Browsers cannot present Ed25519 client certificates, so this command relays the console to a secret
loopback URL, with the profile's administrator certificate, until SIGINT.`}, readTimeout, serveConsole)
}

// findReadyEndpoint returns the position of the first replica that can serve reads.
func findReadyEndpoint(ctx context.Context, connection *client.Client) (int, error) {
	for endpoint := range connection.GetEndpointCount() {
		probe, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
		status, err := connection.GetReplicaStatus(probe, endpoint)
		if cancel(); err == nil && status.GetLeader() != "" {
			return endpoint, nil
		}
	}
	return 0, fmt.Errorf("%w: no replica knows a leader; see `keyforge status`", client.ErrUnavailable)
}

func serveConsole(ctx context.Context, call *clientInvocation) error {
	path, _ := call.getProfilePath() // The client was opened from it.
	profile, err := client.LoadProfile(path)
	if err != nil {
		return err
	}
	genesis, err := protocol.ParseGenesis(profile.Genesis)
	if err != nil {
		return err
	}
	var refereeKeys []signature.PublicKey
	for _, referee := range genesis.Referees {
		refereeKeys = append(refereeKeys, referee.Key)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	token, transport := rand.Text(), &http.Transport{TLSClientConfig: identity.NewClientConfig(profile.Certificate, refereeKeys)}
	server := &http.Server{ReadHeaderTimeout: readTimeout, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		presented, rest, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		if request.Method != http.MethodGet || subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1 {
			http.NotFound(response, request)
			return
		}
		endpoint, err := findReadyEndpoint(request.Context(), call.client)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		(&httputil.ReverseProxy{Transport: transport, Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.Out.URL, relayed.Out.Host = &url.URL{Scheme: "https", Host: profile.Endpoints[endpoint], Path: console.Path + rest}, ""
		}}).ServeHTTP(response, request)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports the result.
	if _, err := fmt.Fprintf(call.stdout, "http://%s/%s/\n", listener.Addr(), token); err != nil {
		return errors.Join(err, listener.Close())
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
