package apilink

import (
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"strconv"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// AuthorityNumberHeader is the request header with the number of authority changes that the client knows.
	AuthorityNumberHeader = "Keyforge-Authority-Number"
	// AuthorityChangeHeader is the response header that is repeated for each later change, in base64.
	AuthorityChangeHeader = "Keyforge-Authority-Change"
)

// authorityFollower learns authority changes from responses, and closes the connections to replaced keys.
type authorityFollower struct {
	tracker *protocol.AuthorityTracker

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

func (f *authorityFollower) sendRequest(connection *http.ClientConn, request *http.Request) (*http.Response, error) {
	if f == nil {
		return connection.RoundTrip(request)
	}
	request.Header.Set(AuthorityNumberHeader, strconv.Itoa(int(f.tracker.GetAuthority().Number)))
	response, err := connection.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	var changes [][]byte
	for _, value := range response.Header[AuthorityChangeHeader] {
		change, _ := base64.StdEncoding.DecodeString(value) // A malformed change fails its verification.
		changes = append(changes, change)
	}
	validity.LearnAuthority(f.tracker, changes)
	return response, nil
}
