package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// startPreviousRelease completes the TLS handshakes of an earlier release, and then reads until the dialer closes.
func startPreviousRelease(t *testing.T, seed int) Peer {
	server := newTestIdentity(t, seed)
	config := server.NewServerConfig()
	config.NextProtos = []string{previousLinkProtocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	return Peer{Name: "server", Key: server.GetPublicKey(), Role: RoleReferee, Address: listener.Addr().String()}
}

func TestProbeReturnsTheLedgerVersionOnlyToAuthorizedKeysAndOpensNoLink(t *testing.T) {
	authorized, probes := newTestIdentity(t, 2), make(chan signature.PublicKey, 2)
	server := startNode(t, 1, func(options *Options) {
		options.Authorize = func(key signature.PublicKey) (Role, error) {
			if key != authorized.GetPublicKey() {
				return 0, errors.New("unknown key")
			}
			return RoleOperator, nil
		}
		options.HandleProbe = func(key signature.PublicKey) protocol.Version {
			probes <- key
			return protocol.Version5
		}
	})
	target := Peer{Key: server.key, Address: server.GetAddress()}
	for seed, expected := range map[int]protocol.Version{2: protocol.Version5, 3: 0} {
		prober := &Prober{Identity: newTestIdentity(t, seed), ClusterID: testClusterID}
		if version, err := prober.ProbeReplica(t.Context(), target); version != expected || err != nil {
			t.Errorf("the probe with seed %d returned version %d and error %v, expected %d", seed, version, err, expected)
		}
	}
	if len(probes) != 1 || <-probes != authorized.GetPublicKey() {
		t.Error("expected exactly one call of HandleProbe, with the authorized key")
	}
	server.waitForEvents(t, 0, 0)
}

func TestProbeIdentifiesThePreviousReleaseOnlyWithTheReplicasKey(t *testing.T) {
	target, prober := startPreviousRelease(t, 1), &Prober{Identity: newTestIdentity(t, 2), ClusterID: testClusterID}
	if _, err := prober.ProbeReplica(t.Context(), target); !errors.Is(err, ErrPreviousRelease) {
		t.Errorf("the probe returned %v, expected ErrPreviousRelease", err)
	}
	target.Key = newTestIdentity(t, 3).GetPublicKey()
	_, err := prober.ProbeReplica(t.Context(), target)
	if err == nil || errors.Is(err, ErrPreviousRelease) || !strings.Contains(err.Error(), "wrong certificate") {
		t.Errorf("the probe of a server with another key returned %v, expected a certificate error", err)
	}
}

func TestDialerNamesThePreviousReleaseAndOpensNoLink(t *testing.T) {
	target, client := startPreviousRelease(t, 1), startNode(t, 2)
	client.Dial(target)
	waitUntil(t, "the link's error is ErrPreviousRelease", func() bool {
		return errors.Is(client.CheckLink(target.Key), ErrPreviousRelease)
	})
	client.waitForEvents(t, 0, 0)
}
