package identity_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestHandshakeCarriesTheLongestChainOfChanges(t *testing.T) {
	genesis := ledgertest.NewCluster(4, 4, 3).Genesis
	known, keyName := protocol.NewAuthorityTracker(genesis), ""
	for {
		current := known.GetAuthority()
		name := fmt.Sprint("key-", current.Number)
		node := protocol.Party{Name: "referee-1", Key: ledgertest.NewParty(name).Key}
		signed := ledgertest.SignCurrentAction(current, ledgertest.NewVRFKeyChange(current, "vrf-"+name, node))
		next, err := validity.ExtendAuthority(current, wire.Encode(signed))
		if err != nil {
			if current.Number < 300 || !strings.Contains(err.Error(), "exceed the limit") {
				t.Fatalf("change %d: %v", current.Number+1, err)
			}
			break
		}
		known.AdvanceTo(next)
		keyName = name
	}
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey("tenant")))
	for _, name := range []string{keyName, "key-0", "referee-1"} {
		server := protocoltest.Require(identity.New(protocoltest.NewKey(name)))
		server.SetAuthority(known)
		listener := protocoltest.Require(tls.Listen("tcp", "127.0.0.1:0", server.NewServerConfig()))
		go func() {
			defer listener.Close()
			_, _ = io.Copy(io.Discard, protocoltest.Require(listener.Accept()))
		}()
		learned := protocol.NewAuthorityTracker(genesis)
		config := identity.NewReplicaClientConfig(credentials.Certificate, learned)
		connection, err := tls.Dial("tcp", listener.Addr().String(), config)
		if (err == nil) != (name == keyName) || !learned.GetAuthority().Extends(known.GetAuthority()) {
			t.Errorf("server %s: the client knows %d changes, and the error is %v", name, learned.GetAuthority().Number, err)
		}
		if err == nil {
			connection.Close()
		}
	}
}

func TestHandshakeOmitsADroppedChange(t *testing.T) {
	genesis := ledgertest.NewCluster(4, 4, 3).Genesis
	initial, known := genesis.GetAuthority(), protocol.NewAuthorityTracker(genesis)
	server := protocoltest.Require(identity.New(protocoltest.NewKey("referee-1")))
	server.SetAuthority(known)
	listener := protocoltest.Require(tls.Listen("tcp", "127.0.0.1:0", server.NewServerConfig()))
	defer listener.Close()
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey("tenant")))
	for _, name := range []string{"abandoned", "confirmed"} {
		signed := ledgertest.SignCurrentAction(initial, ledgertest.NewAdministratorChange(initial, name))
		known.ReplaceAuthority(protocoltest.Require(validity.ExtendAuthority(initial, wire.Encode(signed))))
		go func() { _, _ = io.Copy(io.Discard, protocoltest.Require(listener.Accept())) }()
		learned := protocol.NewAuthorityTracker(genesis)
		config := identity.NewReplicaClientConfig(credentials.Certificate, learned)
		protocoltest.Require(tls.Dial("tcp", listener.Addr().String(), config)).Close()
		if actual := learned.GetAuthority().Administrators[0].Name; actual != name {
			t.Errorf("the client has learned administrator %s, expected %s", actual, name)
		}
	}
}

func TestTrackerIgnoresUnsignedAndConflictingChanges(t *testing.T) {
	tracker := protocol.NewAuthorityTracker(ledgertest.NewCluster(4, 4, 3).Genesis)
	initial := tracker.GetAuthority()
	signChange := func(current *protocol.Authority, name string) *record.SignedAction {
		return ledgertest.SignCurrentAction(current, ledgertest.NewAdministratorChange(current, name))
	}
	forged, conflicting := signChange(initial, "forger"), wire.Encode(signChange(initial, "erin"))
	forged.Approvals = forged.Approvals[:1]
	validity.LearnAuthority(tracker, [][]byte{wire.Encode(forged)})
	validity.LearnAuthority(tracker, [][]byte{wire.Encode(signChange(initial, "dana"))})
	branch := protocoltest.Require(validity.ExtendAuthority(initial, conflicting))
	tracker.AdvanceTo(protocoltest.Require(validity.ExtendAuthority(branch, wire.Encode(signChange(branch, "frank")))))
	if name := tracker.GetAuthority().Administrators[0].Name; name != "dana" {
		t.Errorf("the administrator is %s, expected dana", name)
	}
}

func TestReplacedKeyCannotDecryptTheNewVRFKey(t *testing.T) {
	initial := ledgertest.NewCluster(4, 4, 3).Genesis.GetAuthority()
	node := protocol.Party{Name: "referee-1", Key: ledgertest.NewParty("new").Key}
	signed := ledgertest.SignCurrentAction(initial, ledgertest.NewVRFKeyChange(initial, "vrf-2", node))
	changed := protocoltest.Require(validity.ExtendAuthority(initial, wire.Encode(signed)))
	for _, name := range []string{"referee-1", "new"} {
		keys := &identity.KeyFile{SigningKey: protocoltest.NewKey(name), RefereeSecret: new(identity.Secret)}
		if hasKey := identity.NewVRFKeyring(keys, 0).FindKey(changed) != nil; hasKey != (name == "new") {
			t.Errorf("key %s decrypts the VRF key: %t", name, hasKey)
		}
	}
}
