package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/coordinator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/adversary"
)

// offloadDelays holds the bounds on the usual delay of offloaded work, from idle machines to busy ones.
var offloadDelays = []time.Duration{2 * time.Millisecond, 2 * time.Millisecond, 10 * time.Millisecond,
	40 * time.Millisecond}

type role int

const (
	roleReferee role = iota
	roleCoordinator
	roleOperator
	roleWorker
)

// disk holds a referee's log and state stores, an operator's database, header log and witness store, or nothing.
type disk []*kvtest.Memory

func newEmptyDisk(storeCount int) (d disk) {
	for range storeCount {
		d = append(d, kvtest.NewMemory())
	}
	return d
}

func (d disk) cloneStores() (clone disk) {
	for _, store := range d {
		clone = append(clone, store.Clone())
	}
	return clone
}

func (d disk) getStorage() replication.Storage { return replication.Storage{Log: d[0], State: d[1]} }

// machineState is the part of a node that a second machine with the same key does not share.
type machineState struct {
	// process is nil while the node is down.
	process *process
	disk    disk
	// isStopped is set while the administrators keep a replica down, or a pool change an operator.
	isStopped bool
	// hasOtherLedger is set while a replica is on an abandoned branch or has a forged disk.
	hasOtherLedger bool
}

// node is the state of one machine, which outlives its processes.
type node struct {
	name string
	role role
	// key identifies the node, also after the replacement of the signing key in its key file.
	key signature.PublicKey
	// authority survives a crash and the loss of disk, as its file is beside the key file.
	authority *protocol.AuthorityTracker
	// keyFile is the encoded key file. No fault damages it.
	keyFile []byte
	machineState
	witnessState
	workerState
	// restorer is the process of a running restore, or nil.
	restorer *process
	// oldDisks holds earlier copies of disk.
	oldDisks []disk
	// isDamaged is set from the replacement of a referee's disk until the replica has rejoined.
	isDamaged bool
	isCheater bool
	// isRetiring is set once administrators retire an operator, and isDestroyed once its key file no longer exists.
	isRetiring, isDestroyed bool
	links                   map[signature.PublicKey]*link
	wallClockOffset         time.Duration
	maxOffloadDelay         time.Duration
	// syncDelay is added to each offloaded disk write until slowDiskUntil.
	syncDelay, slowDiskUntil time.Duration
	// impairedUntil is the end of the latest fault that slowed the node, and staleReadTime the time of the latest old
	// read index that a lying leader has sent it.
	impairedUntil, staleReadTime time.Duration
	// returnTime is the last time at which a draw could skip this operator.
	returnTime time.Duration
	// absenceDuration is how long a pool change has kept this operator down while the others could witness.
	absenceDuration time.Duration
	// returnSize is the size of a ledger that has this operator's return from that absence, or 0.
	returnSize uint64
}

func (n *node) readKeyFile() *identity.KeyFile {
	return protocoltest.Require(identity.DecodeKeyFile(n.keyFile))
}

func (p *process) updateKeyFile(update func(*identity.KeyFile) error) (*identity.KeyFile, error) {
	s, n := p.simulation, p.node
	keys := n.readKeyFile()
	if err := update(keys); err != nil {
		return nil, err
	}
	s.reportViolation(s.checkErasure(n, n.readKeyFile(), keys))
	n.keyFile = protocoltest.Require(keys.Encode())
	return keys, nil
}

func (s *simulation) createNodes(options Options) {
	faultLimit := 1
	if s.drawBool(0.125) { // Larger committees allow collusion, but are slower to simulate.
		faultLimit = 2
	}
	s.maxOffloadDelay = drawElement(s, offloadDelays)
	committeeSize := 3*faultLimit + 1
	s.genesis = protocoltest.NewCluster(committeeSize+2, committeeSize, committeeSize-faultLimit).Genesis
	s.genesis.ProtocolVersion = cmp.Or(options.genesisVersion, protocol.LatestVersion)
	secret := identity.Secret(protocol.ComputeDigest("simulation-referee-secret", fmt.Append(nil, s.result.Seed)))
	refereeKeys := &identity.KeyFile{RefereeSecret: &secret}
	s.genesis.VRFKey = refereeKeys.DeriveVRFKey().GetPublicKey()
	s.recordHistory = newRecordHistory(refereeKeys.DeriveVaultHashKey())
	if s.drawBool(0.5) {
		// These limits make log compaction and state transfers in several chunks frequent.
		s.limits = replication.Limits{MinLogBytes: 1 << 10, MaxLogBytes: 8 << 10, ChunkBytes: 4 << 10}
	}
	for _, party := range s.genesis.Referees {
		n := s.addNode(party.Name, roleReferee, 2, &secret)
		s.reportViolation(referee.Bootstrap(n.disk.getStorage(), s.genesis))
		s.referees = append(s.referees, n)
	}
	for _, party := range s.genesis.Coordinators {
		s.coordinators = append(s.coordinators, s.addNode(party.Name, roleCoordinator, 0, nil))
	}
	if options.HasWorkers {
		s.createWorkers()
	}
	for _, admission := range s.genesis.Operators {
		s.addOperator(admission.Name)
	}
	for _, party := range s.genesis.Tenants {
		s.tenants = append(s.tenants, &tenant{name: party.Name, certificateName: party.Name})
	}
	s.history.view = s.loadView(s.referees[0])
}

func (s *simulation) addOperator(name string) *node {
	n := s.addNode(name, roleOperator, witnessStoreIndex+1, nil)
	s.operators = append(s.operators, n)
	return n
}

// findOperator returns the node of a registry entry. A restore can change the IDs of admitted operators.
func (s *simulation) findOperator(key signature.PublicKey) *node {
	return s.operators[slices.IndexFunc(s.operators, func(n *node) bool { return n.key == key })]
}

// checkRunning returns an error while the node is down, or is a replica that cannot serve.
func (n *node) checkRunning() error {
	if n.process == nil {
		return fmt.Errorf("%s is down", n.name)
	}
	if n.role == roleReferee {
		if reason := n.process.referee.GetReplica().GetStatus().WaitingFor; reason != "" {
			return fmt.Errorf("%s is %s", n.name, reason)
		}
	}
	return nil
}

func (s *simulation) addNode(name string, role role, storeCount int, refereeSecret *identity.Secret) *node {
	keys := identity.KeyFile{SigningKey: protocoltest.NewKey(name), RefereeSecret: refereeSecret}
	n := &node{name: name, role: role, key: keys.SigningKey.GetPublicKey(), keyFile: protocoltest.Require(keys.Encode()),
		machineState: machineState{disk: newEmptyDisk(storeCount)}, links: make(map[signature.PublicKey]*link),
		maxOffloadDelay: s.maxOffloadDelay, authority: protocol.NewAuthorityTracker(s.genesis)}
	s.createLinks(n)
	s.nodes = append(s.nodes, n)
	return n
}

// startNode does nothing if the node is up, stopped or destroyed.
func (s *simulation) startNode(n *node) {
	if n.process != nil || n.isStopped || n.isDestroyed {
		return
	}
	p := s.newProcess(n)
	n.process = p
	logger := s.logger.With("node", n.name)
	logger.Info("start")
	if err := p.createHandler(logger); err != nil {
		s.reportViolation(fmt.Errorf("start %s: %w", n.name, err))
		n.process = nil
	}
}

func (s *simulation) newProcess(n *node) *process {
	return &process{simulation: s, node: n, origin: s.clock.Now(), signingKey: n.readKeyFile().SigningKey.GetPublicKey(),
		signedSizes: make(map[*node]uint64), isWorkerDialed: make(map[signature.PublicKey]bool)}
}

// getEndpoint returns the process that has the node's links, or nil.
func (n *node) getEndpoint() *process { return cmp.Or(n.restorer, n.process) }

// createHandler connects the role's state machine to the process, as its daemon does.
func (p *process) createHandler(logger *slog.Logger) (err error) {
	s, n := p.simulation, p.node
	random := protocoltest.NewRandom(fmt.Sprint(s.random.Uint64()))
	var sender message.Sender = p
	witness := &lyingWitness{network: p, process: p}
	if n.witnessLies != 0 {
		sender = witness
	}
	interceptor := s.coalition.newInterceptor(n, adversary.Options{Name: n.name, Genesis: s.genesis, Loop: p,
		Network: sender, Logger: logger})
	if interceptor != nil {
		sender = interceptor
	}
	switch n.role {
	case roleReferee:
		settings := machine.Settings{EnrollmentDelay: enrollmentDelay, ClosingDelay: closingDelay,
			PruneListInterval: s.getPruneListInterval(), LostAfter: s.getLostAfter()}
		p.referee, err = referee.NewNode(referee.Options{Genesis: s.genesis, Keys: n.readKeyFile(),
			Name: n.name, Authority: n.authority, Storage: n.disk.getStorage(), OnLeadershipChange: p.handleLeadership,
			Loop: p, Sender: sender, Random: random, WallClock: p.readWallClock, Logger: logger,
			Settings: settings, ReplicationLimits: s.limits, OnFailure: p.handleFailure, MeasureLoad: p.measureLoad,
			GetMinSessionRate: s.getMinSessionRate})
		p.handler = p.referee
		if err == nil {
			err = p.referee.Start()
		}
		if err == nil {
			p.loadWorkers()
		}
	case roleWorker:
		p.startWorker(sender, logger)
	case roleCoordinator:
		p.handler = coordinator.NewNode(coordinator.Options{Genesis: s.genesis, Loop: p, Sender: sender,
			Authority: n.authority, Logger: logger,
			OnDirectory: func(directory *message.Directory) { p.directory = directory }})
	case roleOperator:
		p.operator, err = operator.NewNode(context.Background(), operator.Options{Name: n.name, Genesis: s.genesis,
			Keys: n.readKeyFile(), Authority: n.authority, MeasureLoad: p.measureLoad,
			EnrollmentDelay: enrollmentDelay, RunSlowTask: s.runRecovery, OnWorker: p.updateDialedWorkers,
			UpdateKeyFile: p.updateKeyFile, Database: n.disk[0], Loop: p, Sender: sender, Random: random,
			WallClock: p.readWallClock, Logger: logger, OnFailure: p.handleFailure,
			HeaderDirectory:  filedirtest.NewDirectory(n.disk[headerLogIndex]),
			WitnessDirectory: filedirtest.NewDirectory(n.disk[witnessStoreIndex])})
		p.signingInbox = newSigningInbox(p.operator)
		p.handler = p.signingInbox
	}
	if interceptor != nil && err == nil {
		p.handler = interceptor.WrapHandler(p.handler)
	}
	if n.witnessLies != 0 {
		witness.Handler, p.handler = p.handler, witness
	}
	return err
}

func (s *simulation) runRecovery(decrypt func()) {
	s.result.Recoveries++
	decrypt()
}

// handleFailure turns an injected write failure into a crash. Any other failure is a violation.
func (p *process) handleFailure(err error) {
	s := p.simulation
	if !errors.Is(err, kvtest.ErrWriteFailed) && !errors.Is(err, replication.ErrOutdatedBoot) {
		s.reportViolation(fmt.Errorf("%s failed: %w", p.node.name, err))
	} else if p.isRunning() {
		s.restartNode(p.node, s.drawDuration(time.Second))
	}
}

// crashNode simulates a power loss: each store loses a random suffix of its unsynced commits.
func (s *simulation) crashNode(n *node) {
	s.logger.Info("crash", "node", n.name)
	s.monitorReferee(n)
	if n.restorer != nil {
		n.restorer.onCrash()
	}
	crashed := n.process
	n.process, n.restorer = nil, nil
	s.discardAccusations(n, false)
	for index, store := range n.disk {
		n.disk[index] = store.Crash(s.random.IntN(store.CountUnsynced() + 1))
	}
	s.reportViolation(crashed.checkSignedEntries())
}

func (s *simulation) restartNode(n *node, downtime time.Duration) {
	s.crashNode(n)
	s.clock.Schedule(downtime, func() { s.startNode(n) })
}

// measureLoad reports a node with delayed offloads as saturated, and any other with the utilization of the cluster.
func (p *process) measureLoad() int {
	if p.node.maxOffloadDelay > p.simulation.maxOffloadDelay {
		return 100
	}
	return p.simulation.utilization
}
