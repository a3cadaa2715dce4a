//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

var mutationPattern = regexp.MustCompile(`/(CreateKey|ReshareKey|CloseKey|Sign|AuthorizeExport|EnrollSpendingKey|` +
	`CancelEnrollment|ReplaceSpendingKey|SubmitAdminAction|RecoverReplica|AcceptLoss)$`)

// lossyProxy terminates the clients' TLS connections with the replicas' keys, so that it can drop single responses.
type lossyProxy struct {
	// dropsResponse makes the proxy drop the next successful response of a method that changes the ledger.
	dropsResponse atomic.Bool
	// hiddenChangeCount counts the authority changes that hidesChanges has removed from replicas' own statuses, as if
	// those replicas were behind.
	hidesChanges      atomic.Bool
	hiddenChangeCount atomic.Int64
	// truncatesKeyFile makes the proxy end the next key file after keyFilePrefixSize bytes. lostEndpoint then holds its
	// replica, which answers no further request.
	truncatesKeyFile atomic.Bool
	lostEndpoint     atomic.Value
}

// startLossyProxy replaces the endpoints in cluster/client.toml. A certificate's key must be in cluster/NAME.key.
func (s *shell) startLossyProxy() *lossyProxy {
	proxy, directory := new(lossyProxy), filepath.Join(s.directory, "cluster")
	profilePath := filepath.Join(directory, "client.toml")
	profile := protocoltest.Require(config.LoadProfile(profilePath))
	content := string(protocoltest.Require(os.ReadFile(profilePath)))
	var manifest struct {
		Nodes []struct {
			Name    string
			KeyFile string `json:"key_file"`
		}
	}
	s.requireNoError(json.Unmarshal(protocoltest.Require(os.ReadFile(filepath.Join(directory, "cluster.json"))),
		&manifest))
	endpoints := profile.Endpoints
	for _, node := range manifest.Nodes {
		if !strings.HasPrefix(node.Name, "referee") {
			continue
		}
		if !filepath.IsAbs(node.KeyFile) {
			node.KeyFile = filepath.Join(directory, node.KeyFile)
		}
		key := protocoltest.Require(identity.ReadKeyFile(node.KeyFile)).SigningKey
		settings := protocoltest.Require(identity.New(key)).NewServerConfig()
		settings.NextProtos = []string{"h2"}
		listener := protocoltest.Require(tls.Listen("tcp", "127.0.0.1:0", settings))
		server := &http.Server{Handler: proxy.newHandler(directory, endpoints[0], key.GetPublicKey()),
			ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: testTimeout}
		go func() { _ = server.Serve(listener) }()
		s.Cleanup(func() { _ = server.Close() })
		// A slot's port has four digits, so it can be the prefix of a listener's.
		content = regexp.MustCompile(regexp.QuoteMeta(endpoints[0])+`\b`).ReplaceAllString(content, listener.Addr().String())
		endpoints = endpoints[1:]
	}
	s.requireNoError(os.WriteFile(profilePath, []byte(content), 0o600))
	s.runScript("cp cluster/clients/admin.key cluster/clients/admin.crt cluster")
	return proxy
}

func (p *lossyProxy) newHandler(directory, endpoint string, replicaKey signature.PublicKey) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if p.lostEndpoint.Load() == endpoint {
			panic(http.ErrAbortHandler)
		}
		prefix := filepath.Join(directory, request.TLS.PeerCertificates[0].Subject.CommonName)
		credentials := protocoltest.Require(identity.LoadClientCredentials(prefix+".crt", prefix+".key"))
		transport := &http.Transport{ForceAttemptHTTP2: true, DisableKeepAlives: true,
			TLSClientConfig: identitytest.NewClientConfig(credentials.Certificate, []signature.PublicKey{replicaKey})}
		forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: endpoint})
		forwarder.Transport, forwarder.ErrorLog = transport, log.New(io.Discard, "", 0)
		forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		isHidden := p.hidesChanges.Load() && isLocalStatusRequest(request)
		forwarder.ModifyResponse = func(result *http.Response) error {
			if isHidden {
				p.hiddenChangeCount.Add(int64(len(result.Header.Values(apilink.AuthorityChangeHeader))))
				result.Header.Del(apilink.AuthorityChangeHeader)
			}
			if result.StatusCode == http.StatusOK && mutationPattern.MatchString(request.URL.Path) &&
				p.dropsResponse.CompareAndSwap(true, false) {
				return errors.New("the response is dropped")
			}
			if strings.HasSuffix(request.URL.Path, "/StreamKeyFile") && p.truncatesKeyFile.CompareAndSwap(true, false) {
				p.lostEndpoint.Store(endpoint)
				result.Body = truncateBody(result.Body)
			}
			return nil
		}
		forwarder.ServeHTTP(response, request)
	}
}

// keyFilePrefixSize exceeds one chunk of the stream, and is less than the file of one generation.
const keyFilePrefixSize = 40 << 10

func truncateBody(body io.ReadCloser) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(body, keyFilePrefixSize), iotest.ErrReader(io.ErrUnexpectedEOF)), body}
}

func isLocalStatusRequest(request *http.Request) bool {
	if request.URL.Path != keyforgev1.KeyforgeServiceGetStatusProcedure {
		return false
	}
	body, _ := io.ReadAll(request.Body) // The caller may have canceled the request.
	request.Body = io.NopCloser(bytes.NewReader(body))
	return bytes.HasSuffix(body, protocoltest.Require(proto.Marshal(&keyforgev1.GetStatusRequest{Local: true})))
}
