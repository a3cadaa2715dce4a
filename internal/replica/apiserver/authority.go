package apiserver

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"strconv"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// authorityCommitTimeout is how long a replica waits for the leader before it adopts an authority change by itself.
const authorityCommitTimeout = 2 * time.Second

// getAuthority returns the latest authority that the replica knows, from its ledger or from its peers.
func (s *server) getAuthority() *protocol.Authority {
	s.Authority.AdvanceTo(s.Backend.GetView().GetAuthority())
	return s.Authority.GetAuthority()
}

// checkAuthorityKeys refuses a change that reuses a key, unless the replica already follows a change with its number.
// For a change without approvals the reason is InvalidArgument, so that a client can check the keys before any replica
// has the signatures.
func (s *server) checkAuthorityKeys(signed *record.SignedAction, change *record.ChangeAuthority) error {
	err := s.Backend.GetView().Registry.CheckKeyReuse(change)
	switch {
	case err == nil || change.Number <= s.getAuthority().Number:
		return nil
	case len(signed.Approvals) == 0:
		return refusal.New(refusal.InvalidArgument, "%v", err)
	default:
		return machine.ConvertRejection(err)
	}
}

// acceptAuthorityChange returns the index of change in the ledger. If that lacks a valid change, the replica adopts
// it anyway and returns a retryable refusal: it then announces the change, and any honest leader commits it.
func (s *server) acceptAuthorityChange(signed *record.SignedAction, change *record.ChangeAuthority) (uint64, error) {
	view := s.Backend.GetView()
	if index, err := view.FindActionIndex(signed); err == nil && index > 0 {
		return index, nil
	}
	previous := s.getAuthority().FindByNumber(change.Number - 1)
	if previous != nil && change.Number > view.GetAuthority().Number {
		next, err := validity.ExtendAuthority(previous, wire.Encode(signed))
		if err != nil {
			return 0, refusal.New(refusal.Rejected, "%v", err)
		}
		if err := cmp.Or(s.checkAuthorityKeys(signed, change), view.CheckAuthorityChange(change)); err != nil &&
			!s.getAuthority().Extends(next) {
			return 0, machine.ConvertRejection(err)
		}
		s.Authority.AdvanceTo(next)
		if s.getAuthority().Extends(next) {
			return 0, refusal.New(refusal.NoQuorum, "%s follows authority change %d, but no leader has committed it yet",
				s.getReplicaName(s.ownIndex), change.Number)
		}
	}
	return 0, refusal.New(refusal.Rejected, "the authority change has number %d, expected %d; sign a new one",
		change.Number, s.getAuthority().Number+1)
}

// attachAuthorityChanges adds the changes that the client lacks to each response. It selects them when the response
// starts, because its content may depend on a change that was committed during the request.
func (s *server) attachAuthorityChanges(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if number, err := strconv.ParseUint(request.Header.Get(apilink.AuthorityNumberHeader), 10, 32); err == nil {
			attaching := &authorityResponse{ResponseWriter: response, server: s, knownNumber: uint32(number),
				knownDigest: request.Header.Get(apilink.AuthorityDigestHeader)}
			defer attaching.startResponse() // A handler writes nothing for an empty message.
			response = attaching
		}
		next.ServeHTTP(response, request)
	})
}

type authorityResponse struct {
	http.ResponseWriter
	server      *server
	knownNumber uint32
	knownDigest string
	isStarted   bool
}

func (r *authorityResponse) startResponse() {
	if !r.isStarted {
		r.isStarted = true
		authority := r.server.getAuthority()
		if own := authority.FindByNumber(r.knownNumber); r.knownDigest != "" &&
			(own == nil || own.ComputeDigest().String() != r.knownDigest) {
			r.knownNumber = 0 // The client finds the conflicting change, if there is one.
		}
		for _, change := range authority.ListChanges(r.knownNumber) {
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
