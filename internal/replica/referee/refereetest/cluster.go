// Package refereetest runs real replicas, coordinators and operators in virtual time, on a network that a test
// controls.
package refereetest

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/coordinator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// Options configures a Cluster. The zero value selects four operators and committees of 3 of 4.
type Options struct {
	OperatorCount, CommitteeSize, Threshold int
	// StoppedOperatorCount is the number of operators, at the end of the genesis, that StartCluster does not start.
	StoppedOperatorCount int
	// ProtocolVersion is that of the genesis. The default is protocol.LatestVersion.
	ProtocolVersion protocol.Version
	Settings        machine.Settings
}

// Cluster is a running cluster. The identity key of every party is protocoltest.NewKey of its name.
type Cluster struct {
	*testing.T
	Loop    eventloop.Virtual
	Genesis *protocol.Genesis
	// Replicas is in genesis order, and Operators in order of admission.
	Replicas  []*referee.Node
	Operators []*operator.Node
	// Leader and Followers are the replicas' roles at the last call of WaitForLeader.
	Leader    *referee.Node
	Followers []*referee.Node
	// KeyFiles holds the key file of each replica and operator, by name.
	KeyFiles map[string]*identity.KeyFile
	// SkipLinkTransfer applies to the operators that start afterwards.
	SkipLinkTransfer bool
	// Authorities holds the authority changes that each node knows, by name.
	Authorities map[string]*protocol.AuthorityTracker
	// Sent holds every message so far. Intercept, if set, may change each one before its delivery is scheduled.
	Sent      []*Message
	Intercept func(*Message)
	// UtilizationPercent is the CPU utilization that every node measures.
	UtilizationPercent int
	// StealPercents holds the steal time that each replica measures, if any.
	StealPercents map[*referee.Node]int
	// WorkerUtilizationPercent, unless 0, replaces it for separate workers.
	WorkerUtilizationPercent int
	// SaturatedReplica, if set, measures that its own work takes all its processor time.
	SaturatedReplica *referee.Node
	// MinSessionRate is the lowest rate of sessions that every replica measures.
	MinSessionRate int
	// GetRoundTrip, if set, returns what the kernel of a replica measures for its link to an operator.
	GetRoundTrip func(replica, operator signature.PublicKey) time.Duration
	// ClockReadDuration separates any two times that one replica reads, as on a real clock.
	ClockReadDuration time.Duration
	// WallClockOffset moves the wall clock of all nodes.
	WallClockOffset time.Duration
	// ReplicaClockOffsets also moves that of single replicas, by index in the genesis.
	ReplicaClockOffsets [protocol.RefereeCount]time.Duration

	operatorDisks, headerDisks map[string]*kvtest.Memory
	// WitnessDisks holds the witness store of each operator.
	WitnessDisks map[string]*kvtest.Memory
	settings     machine.Settings
	handlers     map[signature.PublicKey]message.Handler
	storages     [protocol.RefereeCount]replication.Storage
	// operatorNames has the order of Operators.
	operatorNames []string
	workers       []protocol.Party
	delegations   [protocol.RefereeCount]map[string]protocol.Delegation
	startCounts   [protocol.RefereeCount]int
}

// StartCluster marks t as parallel, and returns a cluster with a leader and online operators.
func StartCluster(t *testing.T, options Options) *Cluster {
	t.Parallel()
	committeeSize := cmp.Or(options.CommitteeSize, 4)
	genesis := protocoltest.NewCluster(cmp.Or(options.OperatorCount, committeeSize), committeeSize,
		cmp.Or(options.Threshold, 3)).Genesis
	genesis.ProtocolVersion = cmp.Or(options.ProtocolVersion, protocol.LatestVersion)
	secret := new(identity.Secret)
	genesis.VRFKey = (&identity.KeyFile{RefereeSecret: secret}).DeriveVRFKey().GetPublicKey()
	c := &Cluster{T: t, Genesis: genesis, Replicas: make([]*referee.Node, protocol.RefereeCount),
		operatorDisks: make(map[string]*kvtest.Memory), WitnessDisks: make(map[string]*kvtest.Memory),
		headerDisks: make(map[string]*kvtest.Memory),
		settings:    options.Settings, Authorities: make(map[string]*protocol.AuthorityTracker),
		KeyFiles: make(map[string]*identity.KeyFile), handlers: make(map[signature.PublicKey]message.Handler)}
	for index, party := range genesis.Referees {
		c.KeyFiles[party.Name] = &identity.KeyFile{SigningKey: protocoltest.NewKey(party.Name), RefereeSecret: secret}
		c.storages[index] = replication.Storage{Log: kvtest.NewMemory(), State: kvtest.NewMemory()}
		c.RequireSuccess(referee.Bootstrap(c.storages[index], genesis))
		c.startReplica(index)
	}
	for _, party := range genesis.Coordinators {
		c.connectNode(party.Key, genesis.Referees, coordinator.NewNode(coordinator.Options{
			Authority: c.getAuthorityTracker(party.Name),
			Genesis:   genesis, Loop: &c.Loop, Sender: sender{c, party.Key},
			Logger: slog.New(slog.DiscardHandler),
		}))
	}
	for _, admitted := range genesis.Operators[:len(genesis.Operators)-options.StoppedOperatorCount] {
		c.StartOperator(admitted.Name)
	}
	c.Loop.Advance(5 * time.Second)
	c.WaitForLeader()
	return c
}

func (c *Cluster) getAuthorityTracker(name string) *protocol.AuthorityTracker {
	if c.Authorities[name] == nil {
		c.Authorities[name] = protocol.NewAuthorityTracker(c.Genesis)
	}
	return c.Authorities[name]
}

type replicaLoop struct {
	*eventloop.Virtual
	cluster *Cluster
	now     time.Duration
}

func (l *replicaLoop) Now() time.Duration {
	l.now = max(l.now+l.cluster.ClockReadDuration, l.Virtual.Now())
	return l.now
}

func (c *Cluster) startReplica(index int) {
	party := c.Genesis.Referees[index]
	c.Replicas[index] = protocoltest.Require(referee.NewNode(referee.Options{
		Name: party.Name, Authority: c.getAuthorityTracker(party.Name),
		Genesis: c.Genesis, Keys: c.KeyFiles[party.Name], Storage: c.storages[index], Settings: c.settings,
		Loop: &replicaLoop{cluster: c, Virtual: &c.Loop}, Sender: sender{c, party.Key},
		Random:    protocoltest.NewRandom(party.Name + strings.Repeat("+", c.startCounts[index])),
		WallClock: func() time.Time { return c.ReadWallClock().Add(c.ReplicaClockOffsets[index]) },
		Logger:    slog.New(slog.DiscardHandler), OnFailure: c.RequireSuccess,
		GetMinSessionRate:    func() int { return c.MinSessionRate },
		MeasureLoad:          c.measureLoad,
		GetStealPercent:      func() int { return c.StealPercents[c.Replicas[index]] },
		IsSaturatedByOwnWork: func() bool { return c.SaturatedReplica == c.Replicas[index] },
		GetRoundTrip: func(operator signature.PublicKey) time.Duration {
			if c.GetRoundTrip == nil {
				return 0
			}
			return c.GetRoundTrip(party.Key, operator)
		},
	}))
	c.startCounts[index]++
	c.RequireSuccess(c.Replicas[index].Start())
	c.Replicas[index].SetWorkers(c.delegations[index])
	c.connectNode(party.Key, slices.Concat(c.Genesis.Referees, c.workers), c.Replicas[index])
}

// RestartReplica stops n, and returns a new process on its disk.
func (c *Cluster) RestartReplica(n *referee.Node) *referee.Node {
	index := slices.Index(c.Replicas, n)
	n.Stop()
	c.Loop.Advance(0) // Completes its offloaded writes.
	c.startReplica(index)
	var operators []protocol.Party
	for _, admitted := range c.Replicas[index].GetView().Registry.Operators {
		operators = append(operators, protocol.Party{Key: admitted.SigningKey})
	}
	c.connectNode(c.Genesis.Referees[index].Key, operators, c.Replicas[index])
	return c.Replicas[index]
}

// StartOperator starts an admitted operator with a new key file and an empty disk.
func (c *Cluster) StartOperator(name string) {
	c.startOperatorOn(name, &identity.KeyFile{SigningKey: protocoltest.NewKey(name)}, kvtest.NewMemory(),
		kvtest.NewMemory(), kvtest.NewMemory())
}

func (c *Cluster) startOperatorOn(
	name string, keys *identity.KeyFile, database, headerDisk, witnessDisk *kvtest.Memory,
) {
	key := keys.SigningKey.GetPublicKey()
	n := protocoltest.Require(operator.NewNode(c.Context(), operator.Options{
		Authority: c.getAuthorityTracker(name),
		Name:      name, Genesis: c.Genesis, Keys: keys, Database: database,
		UpdateKeyFile: func(update func(*identity.KeyFile) error) (*identity.KeyFile, error) { return keys, update(keys) },
		Loop:          &c.Loop, Sender: sender{c, key}, Random: protocoltest.NewRandom(name),
		WallClock: c.ReadWallClock, Logger: slog.New(slog.DiscardHandler), OnFailure: c.RequireSuccess,
		MeasureLoad: c.measureLoad, WitnessDirectory: filedirtest.NewDirectory(witnessDisk),
		HeaderDirectory: filedirtest.NewDirectory(headerDisk), SkipLinkTransfer: c.SkipLinkTransfer,
	}))
	c.operatorDisks[name], c.headerDisks[name], c.WitnessDisks[name] = database, headerDisk, witnessDisk
	if !slices.Contains(c.operatorNames, name) {
		c.operatorNames = append(c.operatorNames, name)
	}
	c.KeyFiles[name], c.Operators = keys, append(c.Operators, n)
	c.connectNode(key, slices.Concat(c.Genesis.Referees, c.Genesis.Coordinators, c.workers), n)
}

// WaitUntil advances the clock until condition holds, and fails the test after timeout.
func (c *Cluster) WaitUntil(description string, timeout time.Duration, condition func() bool) {
	c.Helper()
	for deadline := c.Loop.Now() + timeout; !condition(); {
		if !c.Loop.Step(deadline) {
			c.Fatalf("expected within %v: %s", timeout, description)
		}
	}
}

// WaitForLeader waits until exactly one replica leads, and sets Leader and Followers.
func (c *Cluster) WaitForLeader() {
	c.Helper()
	c.WaitUntil("one replica leads", 10*time.Second, func() bool {
		c.Followers = slices.DeleteFunc(slices.Clone(c.Replicas), (*referee.Node).IsLeading)
		return len(c.Followers) == len(c.Replicas)-1
	})
	c.Leader = c.Replicas[slices.IndexFunc(c.Replicas, (*referee.Node).IsLeading)]
}

func (c *Cluster) measureLoad() int { return c.UtilizationPercent }

// SaturateProcessors makes every node report that it has no idle cores, and waits until all replicas know.
func (c *Cluster) SaturateProcessors() {
	c.UtilizationPercent = 100
	c.WaitUntil("the replicas are busy", 3*time.Second, func() bool {
		return !slices.ContainsFunc(c.Replicas, func(n *referee.Node) bool { return !n.IsBusy() })
	})
}

// ReadWallClock returns the wall-clock time of all nodes.
func (c *Cluster) ReadWallClock() time.Time {
	return time.Unix(1_800_000_000, 0).Add(c.Loop.Now() + c.WallClockOffset)
}

// GetMetric returns the value of n's sample with name, which has no keyforge_ prefix.
func (c *Cluster) GetMetric(n *referee.Node, name string) int {
	c.Helper()
	samples := n.ListMetrics()
	index := slices.IndexFunc(samples, func(sample machine.Sample) bool { return sample.Name == name })
	if index < 0 {
		c.Fatalf("the replica has no metric %s", name)
	}
	return int(samples[index].Value)
}

// RequireSuccess fails the test unless err is nil.
func (c *Cluster) RequireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// RequireEqual fails the test unless actual equals expected.
func (c *Cluster) RequireEqual(description string, actual, expected int) {
	c.Helper()
	if actual != expected {
		c.Fatalf("%s is %d, expected %d", description, actual, expected)
	}
}

// RequireRefusal fails the test unless err is a refusal with the expected reason.
func (c *Cluster) RequireRefusal(err error, expected refusal.Reason) refusal.Error {
	c.Helper()
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	if !isRefusal || refused.Reason != expected {
		c.Fatalf("the error is %v, expected a refusal with reason %d", err, expected)
	}
	return *refused
}
