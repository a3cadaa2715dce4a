package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var errProbeAnswered = errors.New("the connection was a probe")

// Prober asks replicas which release they run. It opens no link, and is safe for concurrent use.
type Prober struct {
	Identity  *identity.Identity
	ClusterID protocol.ClusterID
	Dialer    netdial.Dialer
}

// ProbeReplica returns the protocol version of the ledger of a replica that runs this release, or 0 if that replica
// refuses the prober's key. The error is ErrPreviousRelease for a replica that runs an earlier release.
func (p *Prober) ProbeReplica(ctx context.Context, target Peer) (protocol.Version, error) {
	tcpConn, err := p.Dialer.DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return 0, err
	}
	defer tcpConn.Close()
	config := configureLinkTLS(p.Identity.NewDialConfig(target.Key), previousLinkProtocol)
	wrap := func(socket *socket) *tls.Conn { return tls.Client(socket, config) }
	remote, err := establishLink(ctx, tcpConn, handshakeTimeout, wrap, func(conn *tls.Conn, _ *socket) (*hello, error) {
		if err := (&hello{ClusterID: p.ClusterID, IsProbe: true}).writeFrame(conn); err != nil {
			return nil, err
		}
		return readHello(conn)
	})
	if err != nil {
		return 0, err
	}
	return remote.LedgerVersion, nil
}

// answerProbe returns errProbeAnswered if it has written the response.
func (e *Endpoint) answerProbe(conn *tls.Conn, peer *peerState) error {
	response := &hello{ClusterID: e.options.ClusterID}
	if e.options.HandleProbe != nil {
		response.LedgerVersion = e.options.HandleProbe(peer.key)
	}
	return cmp.Or(response.writeFrame(conn), errProbeAnswered)
}
