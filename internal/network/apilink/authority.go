package apilink

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// AuthorityNumberHeader is the request header with the number of authority changes that the client knows.
	AuthorityNumberHeader = "Keyforge-Authority-Number"
	// AuthorityDigestHeader is the request header with the digest of the client's authority, if that has changes.
	AuthorityDigestHeader = "Keyforge-Authority-Digest"
	// AuthorityChangeHeader is the response header that is repeated for each later change, in base64, or for all changes
	// if the digest differs.
	AuthorityChangeHeader = "Keyforge-Authority-Change"
)

// authorityFollower learns authority changes from responses, and closes the connections to replaced keys.
type authorityFollower struct {
	tracker *protocol.AuthorityTracker
	// checked is an authority under which closeReplacedConnections has completed.
	checked atomic.Pointer[protocol.Authority]

	mutex      sync.Mutex
	serverKeys map[*http.ClientConn]signature.PublicKey
}

func newAuthorityFollower(tracker *protocol.AuthorityTracker) *authorityFollower {
	f := &authorityFollower{tracker: tracker, serverKeys: make(map[*http.ClientConn]signature.PublicKey)}
	tracker.AddSubscriber(func(*protocol.Authority) { f.closeReplacedConnections() })
	return f
}

func (f *authorityFollower) addConnection(connection *http.ClientConn, state tls.ConnectionState) {
	f.mutex.Lock()
	f.serverKeys[connection], _ = identity.GetPeerKey(state) // The handshake has verified the key.
	f.mutex.Unlock()
	f.closeReplacedConnections()
}

func (f *authorityFollower) closeReplacedConnections() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for connection, key := range f.serverKeys {
		if connection.Err() != nil || !protocol.ContainsParty(f.tracker.GetAuthority().Referees, key) {
			_ = connection.Close()
			delete(f.serverKeys, connection)
		}
	}
}

func hasReplacedKey(authority *protocol.Authority, state tls.ConnectionState) bool {
	key, err := identity.GetPeerKey(state)
	hasKey := func(a *protocol.Authority) bool { return protocol.ContainsParty(a.Referees, key) }
	return err == nil && !hasKey(authority) && authority.FindLatest(hasKey) != nil
}

func (f *authorityFollower) sendRequest(connection *http.ClientConn, request *http.Request) (*http.Response, error) {
	if f == nil {
		return connection.RoundTrip(request)
	}
	authority := f.tracker.GetAuthority()
	if f.checked.Load() != authority { // An earlier subscriber, such as one that syncs a file, may delay that of f.
		f.closeReplacedConnections()
		f.checked.Store(authority)
	}
	if request.Context().Value(allChangesKey{}) != nil {
		authority = authority.FindByNumber(0)
	}
	request.Header.Set(AuthorityNumberHeader, strconv.Itoa(int(authority.Number)))
	if authority.Number > 0 {
		request.Header.Set(AuthorityDigestHeader, authority.ComputeDigest().String())
	}
	response, err := connection.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	validity.LearnAuthority(f.tracker, parseAuthorityChanges(response.Header))
	return response, nil
}

// allChangesKey marks the context of a request that asks for every authority change.
type allChangesKey struct{}

// RequestAuthorityChanges returns all changes that the replica behind call follows. They are not verified.
func RequestAuthorityChanges(ctx context.Context, call func(context.Context) error) ([][]byte, error) {
	ctx, info := connect.NewClientContext(context.WithValue(ctx, allChangesKey{}, true))
	if err := call(ctx); err != nil {
		return nil, err
	}
	return parseAuthorityChanges(info.ResponseHeader()), nil
}

func parseAuthorityChanges(header http.Header) (changes [][]byte) {
	for _, value := range header[AuthorityChangeHeader] {
		change, _ := base64.StdEncoding.DecodeString(value) // A malformed change fails its verification.
		changes = append(changes, change)
	}
	return changes
}
