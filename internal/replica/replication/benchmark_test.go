package replication

import (
	"crypto/rand"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var stateMiB = flag.Int("state-mib", 512, "size of the state in BenchmarkStateTransfer")

const keyRecordSize = 9000

// pebbleCluster runs Nodes on real loops and Pebble stores, linked by channels.
type pebbleCluster struct {
	b       *testing.B
	inboxes [ReplicaCount]chan func(*Node)
	loops   [ReplicaCount]*eventloop.Real
	nodes   [ReplicaCount]*Node
}

func newPebbleCluster(b *testing.B) *pebbleCluster {
	c := &pebbleCluster{b: b}
	for index := range c.inboxes {
		c.inboxes[index] = make(chan func(*Node), 4096)
	}
	return c
}

func (c *pebbleCluster) requireSuccess(err error) {
	if err != nil {
		c.b.Fatal(err)
	}
}

func (c *pebbleCluster) bootstrapDirectory() string {
	directory := c.b.TempDir()
	storage, err := OpenStorage(directory, nil)
	c.requireSuccess(err)
	c.requireSuccess(errors.Join(Bootstrap(storage, testGenesisDigest, writeTestGenesis), storage.Close()))
	return directory
}

// startReplica drops the messages to replicas above lastID.
func (c *pebbleCluster) startReplica(id, lastID ReplicaID, directory string) {
	storage, err := OpenStorage(directory, nil)
	c.requireSuccess(err)
	loop, stopped := eventloop.NewReal(), make(chan struct{})
	node, err := NewNode(Config{
		ID: id, Names: testNames, GenesisDigest: testGenesisDigest, Loop: loop, Storage: storage,
		StateMachine: &listMachine{state: storage.State, onApply: func(uint64, []byte) {}},
		Random:       rand.Reader, Logger: slog.New(slog.DiscardHandler),
		OnLeadershipChange: func(Leadership) {}, OnFailure: func(err error) { c.b.Error(err) },
		SigningKey: testKeys[id-1], GetPublicKey: getTestPublicKey, WallClock: time.Now,
		SendOnAllLinks: func(ReplicaID, []byte) {},
		Send: func(to ReplicaID, message []byte) {
			if inbox := c.inboxes[to-1]; to <= lastID && len(inbox) < cap(inbox)-ReplicaCount {
				inbox <- func(receiver *Node) { receiver.HandleMessage(id, slices.Clone(message)) }
			}
		},
	})
	c.requireSuccess(err)
	loop.Do(func() { err = node.Start() })
	c.requireSuccess(err)
	go func() {
		for {
			select {
			case deliver := <-c.inboxes[id-1]:
				loop.Do(func() { deliver(node) })
			case <-stopped:
				return
			}
		}
	}()
	c.loops[id-1], c.nodes[id-1] = loop, node
	c.b.Cleanup(func() {
		close(stopped)
		loop.Do(node.Stop)
		loop.Close()
		c.requireSuccess(storage.Close())
	})
}

func (c *pebbleCluster) waitForLeader(id ReplicaID) ReplicaID {
	for ; !c.b.Failed(); time.Sleep(10 * time.Millisecond) {
		var status Status
		c.loops[id-1].Do(func() { status = c.nodes[id-1].GetStatus() })
		if status.Leader != 0 {
			time.Sleep(100 * time.Millisecond) // A follower knows the leader before that is ready.
			return status.Leader
		}
	}
	return id
}

// offerLoad proposes 2,000 commands per second, alternately small and large, while
// shouldContinue returns true, and reports their latency.
func (c *pebbleCluster) offerLoad(leader ReplicaID, shouldContinue func(count int) bool) {
	var latencies []time.Duration
	var pending sync.WaitGroup
	payloads := make([]byte, 1<<20)
	_, _ = rand.Read(payloads)
	for count, start := 0, time.Now(); shouldContinue(count); count++ {
		due := start.Add(time.Duration(count) * 500 * time.Microsecond)
		time.Sleep(time.Until(due))
		pending.Add(1)
		var err error
		c.loops[leader-1].Do(func() {
			err = c.nodes[leader-1].Propose(payloads[count%1e6:][:max(count%2*keyRecordSize, 200)], func(_ any, err error) {
				if err != nil {
					c.b.Error(err)
				}
				latencies = append(latencies, time.Since(due))
				pending.Done()
			})
		})
		c.requireSuccess(err)
	}
	pending.Wait()
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		c.b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
}

func (c *pebbleCluster) readCPUTime() time.Duration {
	var usage syscall.Rusage
	c.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReplication reports the CPU time of all five replicas per pair of commands.
func BenchmarkReplication(b *testing.B) {
	c := newPebbleCluster(b)
	for _, id := range allReplicas {
		c.startReplica(id, ReplicaCount, c.bootstrapDirectory())
	}
	time.Sleep(time.Second)
	leader, start := c.waitForLeader(1), c.readCPUTime()
	b.ResetTimer()
	c.offerLoad(leader, func(count int) bool { return count < 2*b.N })
	b.ReportMetric((c.readCPUTime()-start).Seconds()*1000/float64(b.N), "cpu-ms/op")
}

// BenchmarkStateTransfer times the rejoin of a wiped replica to a loaded cluster. Run it with -benchtime 1x.
func BenchmarkStateTransfer(b *testing.B) {
	c := newPebbleCluster(b)
	source := c.bootstrapDirectory()
	storage, err := OpenStorage(source, nil)
	c.requireSuccess(err)
	value := make([]byte, keyRecordSize)
	for index := range uint64(*stateMiB << 20 / keyRecordSize) {
		_, _ = rand.Read(value)
		batch := storage.State.NewBatch()
		batch.Set(encodeLogKey('k', index), value)
		c.requireSuccess(batch.Commit(kv.NoSync))
	}
	c.requireSuccess(storage.Close())
	for _, id := range allReplicas[:QuorumSize] {
		c.startReplica(id, QuorumSize+1, c.cloneDirectory(source))
	}
	time.Sleep(2 * time.Second)
	leader := c.waitForLeader(1)
	b.ResetTimer()
	c.startReplica(QuorumSize+1, QuorumSize+1, b.TempDir())
	caughtUp := make(chan struct{})
	var requestBarrier func()
	requestBarrier = func() {
		c.nodes[QuorumSize].RequestReadBarrier(func(err error) {
			if err == nil {
				close(caughtUp)
			} else {
				c.loops[QuorumSize].Schedule(tickInterval, requestBarrier)
			}
		})
	}
	c.loops[QuorumSize].Do(requestBarrier)
	c.offerLoad(leader, func(int) bool {
		select {
		case <-caughtUp:
			return false
		default:
			return true
		}
	})
	b.ReportMetric(float64(*stateMiB)/b.Elapsed().Seconds(), "MiB/s")
}

// cloneDirectory copies a data directory, and hard-links Pebble's immutable files to save space.
func (c *pebbleCluster) cloneDirectory(source string) string {
	clone := c.b.TempDir()
	paths, err := filepath.Glob(filepath.Join(source, "*", "*"))
	c.requireSuccess(err)
	for _, path := range paths {
		target := clone + strings.TrimPrefix(path, source)
		c.requireSuccess(os.MkdirAll(filepath.Dir(target), 0o700))
		if extension := filepath.Ext(path); extension == ".sst" || extension == ".blob" {
			c.requireSuccess(os.Link(path, target))
			continue
		}
		content, err := os.ReadFile(path)
		c.requireSuccess(errors.Join(err, os.WriteFile(target, content, 0o600)))
	}
	return clone
}
