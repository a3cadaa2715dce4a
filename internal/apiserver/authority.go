package apiserver

import (
	"encoding/base64"
	"net/http"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/apilink"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// getAuthority returns the latest authority that the replica knows, from its ledger or from its peers.
func (s *server) getAuthority() *protocol.Authority {
	s.Authority.AdvanceTo(s.Backend.GetView().GetAuthority())
	return s.Authority.GetAuthority()
}

// attachAuthorityChanges adds the changes that the client lacks to each response. It selects them when the response
// starts, because its content may depend on a change that was committed during the request.
func (s *server) attachAuthorityChanges(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if number, err := strconv.ParseUint(request.Header.Get(apilink.AuthorityNumberHeader), 10, 32); err == nil {
			response = &authorityResponse{ResponseWriter: response, server: s, knownNumber: uint32(number)}
		}
		next.ServeHTTP(response, request)
	})
}

type authorityResponse struct {
	http.ResponseWriter
	server      *server
	knownNumber uint32
	isStarted   bool
}

func (r *authorityResponse) startResponse() {
	if !r.isStarted {
		r.isStarted = true
		for _, change := range r.server.getAuthority().ListChanges(r.knownNumber) {
			r.Header().Add(apilink.AuthorityChangeHeader, base64.StdEncoding.EncodeToString(change))
		}
	}
}

func (r *authorityResponse) WriteHeader(status int) {
	r.startResponse()
	r.ResponseWriter.WriteHeader(status)
}

func (r *authorityResponse) Write(content []byte) (int, error) {
	r.startResponse()
	return r.ResponseWriter.Write(content)
}

// Flush implements http.Flusher, which streams require.
func (r *authorityResponse) Flush() {
	r.startResponse()
	_ = http.NewResponseController(r.ResponseWriter).Flush() // The next write reports the failure.
}

// Unwrap serves http.ResponseController.
func (r *authorityResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
