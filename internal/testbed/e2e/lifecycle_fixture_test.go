//go:build linux

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/verify"
)

const lifecyclePollInterval = 50 * time.Millisecond

// lifecycle is a cluster whose pool and keys change during a test.
type lifecycle struct {
	*testing.T
	*localcluster.Cluster
	ctx context.Context
	// operators holds the running operators by name.
	operators map[string]*cluster.Node
}

func newLifecycle(ctx context.Context, t *testing.T, c *localcluster.Cluster) *lifecycle {
	l := &lifecycle{T: t, Cluster: c, ctx: ctx, operators: make(map[string]*cluster.Node)}
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		l.operators[node.Name] = node
	}
	return l
}

func (l *lifecycle) runAdmin(arguments ...string) error {
	_, err := runProgram(l.ctx, programs.Keyforge, slices.Concat([]string{"admin"}, arguments,
		[]string{"--profile", l.GetProfilePath()})...)
	return err
}

// waitUntil repeats check until it returns nil.
func (l *lifecycle) waitUntil(check func() error) {
	l.Helper()
	for err := check(); err != nil; err = check() {
		time.Sleep(lifecyclePollInterval)
		if l.ctx.Err() != nil {
			l.Fatalf("timeout: %v", err)
		}
	}
}

// readMetric returns the largest value that any referee process has reported.
func (l *lifecycle) readMetric(name string) float64 {
	return l.TakeSample().MetricMaxima["keyforge_"+name]
}

func (l *lifecycle) restartNodes(nodes ...*cluster.Node) {
	l.Helper()
	requireNoError(l.T, errors.Join(l.KillNodes(nodes), l.RestartNodes(nodes), l.WaitUntilReady(l.ctx, nodes)))
}

// stopOperators kills operators for the rest of the test.
func (l *lifecycle) stopOperators(nodes []*cluster.Node) {
	requireNoError(l.T, l.KillNodes(nodes))
	for _, node := range nodes {
		delete(l.operators, node.Name)
	}
}

func (l *lifecycle) findLeader() (leader *cluster.Node) {
	l.Helper()
	l.waitUntil(func() error {
		status, err := l.Administrator.GetStatus(l.ctx)
		for _, leader = range l.ListNodes(cluster.RoleReferee) {
			if leader.Name == status.GetLeader() && leader.Name == status.GetReplica() {
				return nil
			}
		}
		return errors.Join(errors.New("no leader responds"), err)
	})
	return leader
}

func (l *lifecycle) waitForGeneration(key *client.Key, generation uint32) {
	l.Helper()
	l.waitUntil(func() error {
		current, err := l.Administrator.GetKey(l.ctx, key.VaultID)
		if err == nil && current.Generation < generation {
			return fmt.Errorf("%s is at generation %d, expected %d", key.VaultID, current.Generation, generation)
		}
		return err
	})
}

func (l *lifecycle) waitForStatus(node *cluster.Node, isExpected func(*control.Status) bool) {
	l.Helper()
	var last *control.Status
	for ; l.ctx.Err() == nil; time.Sleep(lifecyclePollInterval) {
		if status, err := control.NewClient(node.DataDirectory).GetStatus(l.ctx); err == nil {
			last = status
			if isExpected(status) {
				return
			}
		}
	}
	l.Fatalf("timeout while %s has status %+v", node.Name, last)
}

// joinOperators initializes, admits and starts operators in a new failure domain, as their owner would.
func (l *lifecycle) joinOperators(domain string, count int) {
	directory := l.TempDir()
	_, err := runProgram(l.ctx, programs.Keyforge, "operator", "init", "--name", domain, "--failure-domain", domain,
		"--count", fmt.Sprint(count), "--dir", directory,
		"--template", l.ListNodes(cluster.RoleOperator)[0].Config)
	requireNoError(l.T, err)
	requireNoError(l.T, l.runAdmin(append([]string{"admit"},
		protocoltest.Require(filepath.Glob(filepath.Join(directory, "*.join.json")))...)...))
	bundle := protocoltest.Require(cluster.OpenBundle(directory))
	defer bundle.Close()
	for _, node := range bundle.Nodes {
		process := exec.CommandContext(l.ctx, programs.Keyforge, "operator", "run", "--config", node.Config)
		requireNoError(l.T, process.Start())
		l.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
		l.operators[node.Name] = node
	}
	for _, node := range bundle.Nodes {
		l.waitForStatus(node, func(status *control.Status) bool { return status.Ready })
	}
}

// joinWitnesses enlarges a pool of 31 to 41, whose witnesses acknowledge entries without 12 holders of an earlier key.
func (l *lifecycle) joinWitnesses() {
	l.joinOperators("successor-a", 5)
	l.joinOperators("successor-b", 5)
	l.waitUntil(func() error {
		if count := l.readMetric("referee_healthy_witnesses"); count != 41 {
			return fmt.Errorf("%v witnesses are healthy, expected 41", count)
		}
		return nil
	})
}

func (l *lifecycle) createKey(number int) (*client.Key, error) {
	return l.Administrator.CreateKey(l.ctx, fmt.Sprint("vault-", number),
		client.CreateOptions{Curve: protocoltest.Curves[number%2].String()})
}

// startLoad creates keys on both curves until stop, which returns them. Any failed request fails the test.
func (l *lifecycle) startLoad() (stop func() []*client.Key) {
	const requestInterval = 200 * time.Millisecond
	var keys []*client.Key
	var load sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	load.Go(func() {
		for number := 1000; ctx.Err() == nil; number++ {
			key, err := l.createKey(number)
			if err != nil {
				l.Errorf("create %d under load: %v", number, err)
				return
			}
			keys = append(keys, key)
			time.Sleep(requestInterval)
		}
	})
	stop = func() []*client.Key {
		cancel()
		load.Wait()
		return keys
	}
	l.Cleanup(func() { stop() })
	return stop
}

// sharing holds shares of one generation by index.
type sharing map[int]group.Scalar

// requireUsableKey returns the current generation of issued with the shares of its running holders,
// after checking that at least minHolderCount of them exist and that they yield the first public key.
func (l *lifecycle) requireUsableKey(issued *client.Key, minHolderCount int) (*client.Key, sharing) {
	l.Helper()
	for {
		key, err := l.Administrator.GetKey(l.ctx, issued.VaultID)
		requireNoError(l.T, err)
		shares := l.exportShares(key)
		if len(shares) >= minHolderCount && shares.yieldsKey(issued) {
			return key, shares
		}
		// Only a repair that superseded the generation meanwhile explains missing shares.
		if latest, err := l.Administrator.GetKey(l.ctx, issued.VaultID); err != nil || latest.Generation == key.Generation {
			l.Fatalf("generation %d of %s has %d holders, expected %d whose shares yield the issued public key; error %v",
				key.Generation, key.VaultID, len(shares), minHolderCount, err)
		}
	}
}

// exportShares returns the shares that running operators export for exactly the generation of key.
func (l *lifecycle) exportShares(key *client.Key) sharing {
	g := protocoltest.Require(group.Get(protocoltest.Require(group.ParseID(key.Curve))))
	shares := make(sharing)
	for _, name := range key.Committee {
		if node := l.operators[name]; node != nil {
			if share, err := control.NewClient(node.DataDirectory).ExportShare(l.ctx, key.PublicKey, nil); err == nil &&
				share.Generation == key.Generation {
				shares[share.Index] = protocoltest.Require(g.DecodeScalar(share.Share))
			}
		}
	}
	return shares
}

// yieldsKey reports whether all shares together interpolate to the key's public key.
func (s sharing) yieldsKey(key *client.Key) bool {
	g := protocoltest.Require(group.Get(protocoltest.Require(group.ParseID(key.Curve))))
	var indices []int
	var values []group.Scalar
	for index, value := range s {
		indices, values = append(indices, index), append(values, value)
	}
	return bytes.Equal(g.NewPoint().MultiplyBase(vss.Interpolate(g, indices, values)).AppendPublic(nil), key.PublicKey)
}

func (l *lifecycle) requireEjectedCheaters(expectedCount int) {
	l.Helper()
	count := 0
	for verdict, err := range l.Administrator.ListVerdicts(l.ctx, 0) {
		if err != nil || !l.IsFixedCheater(verdict.Operator) {
			l.Fatalf("verdict %+v against an honest operator, error %v", verdict, err)
		}
		count++
	}
	if count != expectedCount {
		l.Fatalf("%d cheaters are ejected, expected %d", count, expectedCount)
	}
}

func (l *lifecycle) waitForStoredShares(shareCount uint64) {
	l.Helper()
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool { return status.ShareCount == shareCount })
	}
}

// downloadLedger returns a copy of everything that a replica stores.
func (l *lifecycle) downloadLedger() *ledger.View {
	l.Helper()
	var backup bytes.Buffer
	requireNoError(l.T, l.Administrator.BackUpReferee(l.ctx, &backup))
	rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), l.Genesis, nil))
	requireNoError(l.T, archive.RestoreFile(l.ctx, &backup, nil, rebuilder, nil))
	return rebuilder.GetView()
}

func loadChecker(c *cluster.Cluster) *verify.Checker {
	return protocoltest.Require(verify.NewChecker(protocoltest.Require(os.ReadFile(c.GetGenesisPath()))))
}
