package replication

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var (
	testGenesisDigest = [32]byte{1}
	testNames         = [ReplicaCount]string{"referee-1", "referee-2", "referee-3", "referee-4", "referee-5"}
	allReplicas       = []ReplicaID{1, 2, 3, 4, 5}
	// smallLimits make compaction, eviction and multi-chunk transfers frequent.
	smallLimits = Limits{MinLogBytes: 1 << 10, MaxLogBytes: 8 << 10, ChunkBytes: 512}
	countKey    = []byte("count")
)

var testKeys = func() (keys [ReplicaCount]*signature.PrivateKey) {
	for index := range keys {
		keys[index] = signature.NewPrivateKey([32]byte{byte(index)})
	}
	return keys
}()

func getTestPublicKey(id ReplicaID) signature.PublicKey { return testKeys[id-1].GetPublicKey() }

func writeTestGenesis(batch kv.ReadWriter) error {
	batch.Set(countKey, make([]byte, 8))
	return nil
}

// listMachine is a state machine that appends each command to a list.
type listMachine struct {
	state  kv.Reader
	loaded bool
	count  uint64
	// onApply observes each command with its zero-based index in the list.
	onApply   func(index uint64, command []byte)
	loadCount int
	// rejectsCommand selects the commands that fail with ErrCommandFailed.
	rejectsCommand func(command []byte) bool
}

func encodeListKey(index uint64) []byte { return encodeLogKey('l', index) }

func (m *listMachine) Load() error {
	encoded, err := m.state.Get(countKey)
	if errors.Is(err, kv.ErrNotFound) { // A rebuild starts without rows.
		encoded, err = make([]byte, 8), nil
	}
	if err != nil {
		return err
	}
	m.count, m.loaded = binary.BigEndian.Uint64(encoded), true
	m.loadCount++
	return nil
}

func (m *listMachine) CheckSuccessor(state kv.Reader) error {
	return m.state.Scan([]byte{'l'}, stateEnd, func(key, value []byte) (bool, error) {
		if copied, err := state.Get(key); err != nil || !bytes.Equal(copied, value) {
			return false, fmt.Errorf("the copy lacks the command at key %x", key)
		}
		return true, nil
	})
}

func (m *listMachine) Unload()       { m.loaded = false }
func (m *listMachine) HandleCommit() {}

func (m *listMachine) Apply(batch kv.ReadWriter, command []byte) (any, error) {
	if !m.loaded {
		return nil, errors.New("Apply was called before Load")
	}
	if m.rejectsCommand != nil && m.rejectsCommand(command) {
		return nil, ErrCommandFailed
	}
	m.onApply(m.count, command)
	batch.Set(encodeListKey(m.count), command)
	m.count++
	batch.Set(countKey, binary.BigEndian.AppendUint64(nil, m.count))
	return m.count - 1, nil
}

type testDisk struct {
	log, state *kvtest.Memory
}

func newEmptyDisk() testDisk { return testDisk{kvtest.NewMemory(), kvtest.NewMemory()} }

func (d testDisk) clone() testDisk { return testDisk{d.log.Clone(), d.state.Clone()} }

func (d testDisk) getStorage() Storage { return Storage{Log: d.log, State: d.state} }

// testReplica is one machine. node is nil while it is down.
type testReplica struct {
	id      ReplicaID
	disk    testDisk
	node    *Node
	machine *listMachine
	// damaged is set from the replacement of the disk until the replica runs again.
	damaged     bool
	pausedUntil time.Duration
	failure     error
	// syncDelay is added to each write.
	syncDelay time.Duration
	// clockOffset is added to the wall clock.
	clockOffset time.Duration
	// heldCommit and heldTerm are what any boot had. See checkRejoin.
	heldCommit EntryID
	heldTerm   uint64
}

// testCluster runs five Nodes on one virtual clock and checks safety continuously.
type testCluster struct {
	t        testing.TB
	clock    eventloop.Virtual
	random   *rand.Rand
	limits   Limits
	replicas [ReplicaCount]*testReplica

	delay, jitter, maxWriteDelay time.Duration
	lossRate, duplicationRate    float64
	// lateRate is the fraction of messages that are delayed by up to five seconds.
	lateRate float64
	blocked  [ReplicaCount + 1][ReplicaCount + 1]bool
	// closesLinks reports each partition and crash to the peers. allowsForks disables the checks across replicas.
	closesLinks, allowsForks bool
	// intercept may take over the delivery of a message by returning true.
	intercept func(from, to ReplicaID, content body, deliver func()) bool

	// history is the list that every replica must apply, and acknowledgedCount its prefix
	// that clients have observed.
	history           []string
	acknowledgedCount uint64
	acknowledgedTerm  uint64
	lastCommit        EntryID
	commandCount      int
	leaders           map[uint64]ReplicaID
	trace             [32]byte
	sentCounts        map[messageKind]int
}

func newTestCluster(t testing.TB, seed uint64, limits Limits) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), limits: limits,
		delay: time.Millisecond, maxWriteDelay: 2 * time.Millisecond,
		leaders: map[uint64]ReplicaID{}, sentCounts: map[messageKind]int{},
	}
	for _, id := range allReplicas {
		c.replicas[id-1] = &testReplica{id: id, disk: newEmptyDisk()}
		if err := Bootstrap(c.getReplica(id).disk.getStorage(), testGenesisDigest, writeTestGenesis); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func (c *testCluster) getReplica(id ReplicaID) *testReplica { return c.replicas[id-1] }

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// bootLoop is the loop of one boot. It drops callbacks after a crash and defers them during a pause.
type bootLoop struct {
	cluster *testCluster
	replica *testReplica
	machine *listMachine
}

type bootTimer struct {
	stopped bool
}

func (t *bootTimer) Stop() { t.stopped = true }

func (l *bootLoop) Now() time.Duration { return l.cluster.clock.Now() }

func (l *bootLoop) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	timer := &bootTimer{}
	var run func()
	run = func() {
		switch {
		case timer.stopped || l.replica.machine != l.machine:
		case l.replica.pausedUntil > l.Now():
			l.cluster.clock.Schedule(l.replica.pausedUntil-l.Now(), run)
		default:
			callback()
		}
	}
	l.cluster.clock.Schedule(delay, run)
	return timer
}

func (l *bootLoop) Offload(work, done func()) {
	l.Schedule(l.replica.syncDelay+l.cluster.drawDuration(l.cluster.maxWriteDelay), func() {
		work()
		l.Schedule(l.cluster.drawDuration(l.cluster.maxWriteDelay/4), done)
	})
}

func (c *testCluster) newLogger(id ReplicaID) *slog.Logger {
	if os.Getenv("KEYFORGE_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr,
		&slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, c.clock.Now())
			}
			return attribute
		}})).With("replica", id)
}

func (c *testCluster) startReplicas(ids ...ReplicaID) {
	for _, id := range ids {
		r := c.getReplica(id)
		r.machine, r.failure, r.pausedUntil = &listMachine{state: r.disk.state, onApply: c.checkApply}, nil, 0
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], c.random.Uint64())
		node, err := NewNode(Config{
			ID: id, Names: testNames, GenesisDigest: testGenesisDigest, Limits: c.limits,
			Loop: &bootLoop{c, r, r.machine}, Storage: r.disk.getStorage(), StateMachine: r.machine,
			Random: bytes.NewReader(seed[:]), Logger: c.newLogger(id),
			Send:           func(to ReplicaID, message []byte) { c.sendMessage(id, to, message) },
			SendOnAllLinks: func(to ReplicaID, message []byte) { c.sendMessage(id, to, message) },
			SigningKey:     testKeys[id-1], GetPublicKey: getTestPublicKey,
			WallClock:          func() time.Time { return time.Unix(1<<30, 0).Add(c.clock.Now() + r.clockOffset) },
			OnLeadershipChange: func(l Leadership) { c.checkLeadership(r, l) },
			OnFailure:          func(err error) { r.failure = err },
		})
		if err == nil {
			r.node = node
			node.monitor.SetOperatorCount(40)
			err = node.Start()
		}
		if err != nil {
			c.t.Fatalf("start replica %d: %v", id, err)
		}
	}
}

// crashReplicas simulates power loss: each store loses a random suffix of its unsynced commits.
func (c *testCluster) crashReplicas(ids ...ReplicaID) {
	for _, id := range ids {
		r := c.getReplica(id)
		c.newLogger(id).Info("crash")
		c.updateDamage(r)
		c.checkRejoin(r)
		r.node, r.machine = nil, nil
		r.disk = testDisk{
			r.disk.log.Crash(c.random.IntN(r.disk.log.CountUnsynced() + 1)),
			r.disk.state.Crash(c.random.IntN(r.disk.state.CountUnsynced() + 1)),
		}
	}
	c.reportClosedLinks()
}

func (c *testCluster) replaceDisk(id ReplicaID, disk testDisk) {
	c.crashReplicas(id)
	c.newLogger(id).Info("disk replaced")
	c.getReplica(id).disk, c.getReplica(id).damaged = disk, true
}

func (c *testCluster) updateDamage(r *testReplica) {
	if r.node != nil && r.node.phase == phaseRunning {
		r.damaged = false
	}
}

// partitionNetwork blocks all links between the given replicas and the others.
func (c *testCluster) partitionNetwork(side ...ReplicaID) {
	c.removePartition()
	var inside [ReplicaCount + 1]bool
	for _, id := range side {
		inside[id] = true
	}
	for _, from := range allReplicas {
		for _, to := range allReplicas {
			c.blocked[from][to] = inside[from] != inside[to]
		}
	}
	c.reportClosedLinks()
}

func (c *testCluster) removePartition() { c.blocked = [ReplicaCount + 1][ReplicaCount + 1]bool{} }

func (c *testCluster) sendMessage(from, to ReplicaID, message []byte) {
	var e envelope
	if err := wire.Decode(message, &e); err != nil {
		c.t.Fatalf("replica %d sent an invalid message: %v", from, err)
	}
	c.trace = sha256.Sum256(append(c.trace[:], message[:min(len(message), 64)]...))
	c.checkRejoin(c.getReplica(from))
	c.sentCounts[e.body.getKind()]++
	deliver := func() {
		if r := c.getReplica(to); r.node != nil {
			node := r.node
			node.config.Loop.Schedule(0, func() { node.HandleMessage(from, message) })
		}
	}
	if c.intercept != nil && c.intercept(from, to, e.body, deliver) || c.blocked[from][to] ||
		c.random.Float64() < c.lossRate {
		return
	}
	for copies := 1; copies > 0; copies-- {
		delay := c.delay + c.drawDuration(c.jitter)
		if c.random.Float64() < c.lateRate {
			delay += c.drawDuration(5 * time.Second)
		}
		c.clock.Schedule(delay, deliver)
		if c.random.Float64() < c.duplicationRate {
			copies++
		}
	}
}

func (c *testCluster) checkApply(index uint64, command []byte) {
	if c.allowsForks {
		return
	}
	if index == uint64(len(c.history)) {
		c.history = append(c.history, string(command))
	}
	if c.history[index] != string(command) {
		c.t.Fatalf("at %v, command %d is %.12q on one replica and %.12q on another", c.clock.Now(), index, c.history[index],
			command)
	}
}

func (c *testCluster) checkLeadership(r *testReplica, l Leadership) {
	if l.Leader == 0 || c.allowsForks {
		return
	}
	if other, found := c.leaders[l.Term]; found && other != l.Leader {
		c.t.Fatalf("term %d has the leaders %d and %d", l.Term, other, l.Leader)
	}
	if l.Leader == r.id && r.machine.count < c.acknowledgedCount && l.Term > c.acknowledgedTerm {
		c.t.Fatalf("leader %d of term %d has %d of %d acknowledged commands", r.id, l.Term, r.machine.count,
			c.acknowledgedCount)
	}
	c.leaders[l.Term] = l.Leader
}

// proposeCommand submits a new command. The result becomes true when it is acknowledged.
func (c *testCluster) proposeCommand(id ReplicaID) *bool {
	acknowledged := new(bool)
	c.commandCount++
	command := fmt.Sprintf("%d-%*s", c.commandCount, c.random.IntN(200), "")
	node := c.getReplica(id).node
	_ = node.Propose([]byte(command), func(result any, err error) { // A refusal leaves acknowledged false.
		if err != nil || c.allowsForks {
			return
		}
		index := result.(uint64)
		if c.history[index] != command {
			c.t.Fatalf("command %.12q was acknowledged with the result of %.12q", command, c.history[index])
		}
		*acknowledged = true
		c.acknowledgedCount, c.acknowledgedTerm = max(c.acknowledgedCount, index+1),
			max(c.acknowledgedTerm, node.leadership.Term)
	})
	return acknowledged
}

// readState requests a barrier and checks linearizability. The result becomes true when it succeeds.
func (c *testCluster) readState(id ReplicaID) *bool {
	succeeded := new(bool)
	r, expected := c.getReplica(id), c.acknowledgedCount
	r.node.RequestReadBarrier(func(err error) {
		if err != nil {
			return
		}
		if !r.machine.loaded || r.machine.count < expected {
			c.t.Fatalf("at %v, replica %d served %d commands after %d were acknowledged", c.clock.Now(), id, r.machine.count,
				expected)
		}
		*succeeded, c.acknowledgedCount = true, max(c.acknowledgedCount, r.machine.count)
		c.acknowledgedTerm = max(c.acknowledgedTerm, r.node.applied.Term)
	})
	return succeeded
}

// waitUntil advances the virtual clock until condition holds, and returns the elapsed time.
func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.clock.Now()
	for !condition() {
		if c.clock.Now()-start > timeout {
			for _, r := range c.replicas {
				if r.node != nil {
					c.t.Logf("replica %d: %+v, failure %v", r.id, r.node.GetStatus(), r.failure)
				}
			}
			c.t.Fatalf("timeout of %v while waiting until %s", timeout, description)
		}
		c.clock.Advance(time.Millisecond)
	}
	return c.clock.Now() - start
}

// findLeader returns the ready leader with the highest term among candidates, or zero.
func (c *testCluster) findLeader(candidates ...ReplicaID) (leader ReplicaID) {
	var term uint64
	for _, id := range candidates {
		if node := c.getReplica(id).node; node != nil && node.isLeader() && node.leadership.Term > term {
			leader, term = id, node.leadership.Term
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(candidates ...ReplicaID) ReplicaID {
	c.t.Helper()
	c.waitUntil("a leader is ready", 30*time.Second, func() bool { return c.findLeader(candidates...) != 0 })
	return c.findLeader(candidates...)
}

func (c *testCluster) commitCommands(leader ReplicaID, count int) {
	c.t.Helper()
	for range count {
		acknowledged := c.proposeCommand(leader)
		c.waitUntil("a command is acknowledged", 5*time.Second, func() bool { return *acknowledged })
	}
}

// waitForConvergence requires that a new command commits, that the given replicas serve
// it, and that their stores hold exactly the history.
func (c *testCluster) waitForConvergence(ids ...ReplicaID) {
	c.t.Helper()
	succeeded := new(bool)
	retry := func(description string, attempt func()) {
		c.t.Helper()
		*succeeded = false
		c.waitUntil(description, 90*time.Second, func() bool {
			if !*succeeded {
				attempt()
				c.clock.Advance(4*(c.delay+c.jitter+c.maxWriteDelay) + 20*time.Millisecond)
			}
			return *succeeded
		})
	}
	retry("a command commits", func() {
		if leader := c.findLeader(ids...); leader != 0 {
			succeeded = c.proposeCommand(leader)
		}
	})
	for _, id := range ids {
		retry(fmt.Sprintf("replica %d serves a read", id), func() { succeeded = c.readState(id) })
		c.checkStore(c.getReplica(id))
	}
}

func (c *testCluster) checkStore(r *testReplica) {
	c.t.Helper()
	var index uint64
	err := r.disk.state.Scan([]byte{'l'}, stateEnd, func(key, value []byte) (bool, error) {
		if !bytes.Equal(key, encodeListKey(index)) || string(value) != c.history[index] {
			return false, fmt.Errorf("key %x does not hold command %d", key, index)
		}
		index++
		return true, nil
	})
	if err != nil || index != r.machine.count {
		c.t.Fatalf("replica %d stores %d of its %d commands: %v", r.id, index, r.machine.count, err)
	}
}
