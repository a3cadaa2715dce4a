package referee

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/coordinator"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const testNetworkDelay = time.Millisecond

// testCluster runs the state machines of all roles in virtual time, on a network that a test controls.
type testCluster struct {
	*testing.T
	loop      eventloop.Virtual
	genesis   *protocol.Genesis
	handlers  map[signature.PublicKey]message.Handler
	leader    *Node
	followers []*Node
	operators []*operator.Node
	// sent holds every message so far. intercept, if set, may change its delay or drop it.
	sent      []*testMessage
	intercept func(*testMessage)
}

type testMessage struct {
	from, to  signature.PublicKey
	content   message.Message
	delay     time.Duration
	isDropped bool
}

type testSender struct {
	*testCluster
	from signature.PublicKey
}

func (s testSender) Send(to signature.PublicKey, content message.Message) {
	m := &testMessage{from: s.from, to: to, content: protocoltest.Require(message.Decode(message.Append(nil, content))), delay: testNetworkDelay}
	if s.sent = append(s.sent, m); s.intercept != nil {
		s.intercept(m)
	}
	if !m.isDropped {
		s.loop.Schedule(m.delay, func() { s.handlers[to].HandleMessage(m.from, m.content) })
	}
}

// startCluster returns a cluster with a leader and four online operators, whose committees are 3 of 4.
func startCluster(t *testing.T, settings Settings) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, genesis: protocoltest.NewCluster(4, 4, 3).Genesis, handlers: make(map[signature.PublicKey]message.Handler)}
	secret, logger := new(identity.Secret), slog.New(slog.DiscardHandler)
	c.genesis.VRFKey = (&identity.KeyFile{RefereeSecret: secret}).DeriveVRFKey().GetPublicKey()
	for _, party := range c.genesis.Referees {
		storage := replication.Storage{Log: kvtest.NewMemory(), State: kvtest.NewMemory()}
		c.requireSuccess(Bootstrap(storage, c.genesis))
		n := protocoltest.Require(NewNode(Options{Genesis: c.genesis, Keys: &identity.KeyFile{SigningKey: protocoltest.NewKey(party.Name), RefereeSecret: secret},
			Storage: storage, Loop: &c.loop, Sender: testSender{c, party.Key}, Random: protocoltest.NewRandom(party.Name),
			WallClock: c.readWallClock, Logger: logger, Settings: settings, OnFailure: c.requireSuccess}))
		c.handlers[party.Key], c.followers = n, append(c.followers, n)
		c.requireSuccess(n.Start())
		c.connectNode(party.Key, c.genesis.Referees[:len(c.followers)-1])
	}
	for _, party := range c.genesis.Coordinators {
		c.handlers[party.Key] = coordinator.NewNode(coordinator.Options{Genesis: c.genesis, Loop: &c.loop, Sender: testSender{c, party.Key},
			Random: protocoltest.NewRandom(party.Name), Logger: logger})
		c.connectNode(party.Key, c.genesis.Referees)
	}
	for _, admitted := range c.genesis.Operators {
		keys := &identity.KeyFile{SigningKey: protocoltest.NewKey(admitted.Name)}
		n := protocoltest.Require(operator.NewNode(t.Context(), operator.Options{Genesis: c.genesis, Keys: keys, Database: kvtest.NewMemory(),
			UpdateKeyFile: func(update func(*identity.KeyFile) error) (*identity.KeyFile, error) { return keys, update(keys) },
			Loop:          &c.loop, Sender: testSender{c, admitted.SigningKey}, Random: protocoltest.NewRandom(admitted.Name),
			WallClock: c.readWallClock, Logger: logger, OnFailure: c.requireSuccess}))
		c.handlers[admitted.SigningKey], c.operators = n, append(c.operators, n)
		c.connectNode(admitted.SigningKey, slices.Concat(c.genesis.Referees, c.genesis.Coordinators))
	}
	c.loop.Advance(5 * time.Second)
	index := slices.IndexFunc(c.followers, func(n *Node) bool { return n.leader != nil })
	if index < 0 {
		t.Fatal("no replica leads")
	}
	c.leader = c.followers[index]
	c.followers = slices.Delete(c.followers, index, index+1)
	return c
}

func (c *testCluster) connectNode(key signature.PublicKey, peers []protocol.Party) {
	for _, peer := range peers {
		c.handlers[key].HandleConnect(peer.Key)
		c.handlers[peer.Key].HandleConnect(key)
	}
}

func (c *testCluster) readWallClock() time.Time { return time.Unix(1_800_000_000, 0).Add(c.loop.Now()) }

func (c *testCluster) requireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) requireEqual(description string, actual, expected int) {
	c.Helper()
	if actual != expected {
		c.Fatalf("%s is %d, expected %d", description, actual, expected)
	}
}

func getIdentityKey(n *Node) signature.PublicKey { return n.options.Keys.SigningKey.GetPublicKey() }

// listSent returns the messages of type M so far.
func listSent[M message.Message](c *testCluster) (contents []M) {
	for _, m := range c.sent {
		if content, hasType := m.content.(M); hasType {
			contents = append(contents, content)
		}
	}
	return contents
}

func hasType[M message.Message](m *testMessage) bool {
	_, matches := m.content.(M)
	return matches
}

// testCall is one call of CreateKey.
type testCall struct {
	cancel     func()
	isFinished bool
	err        error
	// generationCount is that of the vault in the replica's ledger when the call finished.
	generationCount int
}

func (c *testCluster) getOwner(vaultID string) ledger.Owner {
	return ledger.Owner{Tenant: c.genesis.Tenants[0].Name, VaultID: vaultID}
}

func (c *testCluster) startCreate(n *Node, vaultID string) *testCall {
	call, owner := new(testCall), c.getOwner(vaultID)
	call.cancel = n.CreateKey(c.genesis.Tenants[0].Key, owner, group.Ed25519, admission.PriorityLive, func(err error) {
		if call.isFinished {
			c.Errorf("the create of %s finished twice", vaultID)
		}
		call.isFinished, call.err = true, err
		call.generationCount = len(protocoltest.Require(n.getView().GetVault(n.computeVaultHash(owner))).Generations)
	})
	return call
}

func (c *testCluster) waitForCall(call *testCall, timeout time.Duration) error {
	c.Helper()
	for deadline := c.loop.Now() + timeout; !call.isFinished; {
		if !c.loop.Step(deadline) {
			c.Fatalf("the call did not finish within %v", timeout)
		}
	}
	if call.err == nil && call.generationCount == 0 {
		c.Fatal("the call succeeded before the replica's ledger held the key")
	}
	return call.err
}

// createKeys issues keyCount keys concurrently.
func (c *testCluster) createKeys(n *Node, keyCount int) {
	c.Helper()
	calls := make([]*testCall, keyCount)
	for index := range calls {
		calls[index] = c.startCreate(n, fmt.Sprint(c.loop.Now(), "-", index))
	}
	for _, call := range calls {
		c.requireSuccess(c.waitForCall(call, 5*time.Second))
	}
}

func (c *testCluster) requireRefusal(err error, expected keyforgev1.Reason) apiserver.Refusal {
	c.Helper()
	refusal, isRefusal := errors.AsType[*apiserver.Refusal](err)
	if !isRefusal || refusal.Reason != expected {
		c.Fatalf("the error is %v, expected %v", err, expected)
	}
	return *refusal
}
