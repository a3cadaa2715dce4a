package operator

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

const (
	networkDelay = time.Millisecond
	// pollTimeout is how long an operator of a small pool waits for a batch.
	pollTimeout   = message.OutcomePollTimeout + pollMargin
	testBatchSize = 2
)

// fixture is a scripted referee for the first operator of a cluster with committees of 4 and threshold 3.
// Like the transport, it delivers each message to every running copy of that operator.
type fixture struct {
	*testing.T
	loop      eventloop.Virtual
	cluster   *protocoltest.Cluster
	keyFile   *keyFile
	processes []*process

	leader       int
	term         uint64
	registration message.Registration
	// outcomes holds the ledger: the outcome at slice index i has ledger index i+1.
	outcomes []*protocol.Outcome
	// recoveries holds the encoded record of each element of outcomes that stands for a recovery.
	recoveries map[*protocol.Outcome][]byte
	// prunedIndices holds the ledger indices of the outcomes that no batch contains.
	prunedIndices []uint64
	// isSilent lists the replicas that keep their links and answer nothing.
	isSilent [protocol.RefereeCount]bool
	// omitsOutcomes lists the replicas whose batches and lookup responses contain no outcome.
	omitsOutcomes [protocol.RefereeCount]bool
	// transmit, if set, receives each message of a replica, and passes it to sendToOperator.
	transmit func(replica int, m message.Message)
	// received holds every message of the operator.
	received []message.Message
	// onRegistration, if set, is called before an epoch is registered.
	onRegistration func(*message.EpochRegistration)
}

// keyFile is an in-memory key file.
type keyFile struct {
	content []byte
	err     error
}

func (k *keyFile) readKeys() *identity.KeyFile {
	return protocoltest.Require(identity.DecodeKeyFile(k.content))
}

func (k *keyFile) updateKeys(update func(*identity.KeyFile) error) (*identity.KeyFile, error) {
	if k.err != nil {
		return nil, k.err
	}
	keys := k.readKeys()
	if err := update(keys); err != nil {
		return nil, err
	}
	k.content = protocoltest.Require(keys.Encode())
	return keys, nil
}

func (k *keyFile) listEpochs() (epochs []uint32) {
	for _, epoch := range k.readKeys().Epochs {
		epochs = append(epochs, epoch.Epoch)
	}
	return epochs
}

// newFixture returns a fixture whose operator has registered epoch 1.
func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, cluster: protocoltest.NewCluster(6, 4, 3), term: 1,
		recoveries: make(map[*protocol.Outcome][]byte)}
	self := f.cluster.Operators[0]
	keys := identity.KeyFile{SigningKey: self.SigningKey, Epochs: []identity.EpochSecret{{Epoch: 1, Secret: self.Secret}}}
	f.keyFile = &keyFile{content: protocoltest.Require(keys.Encode())}
	f.registration = message.Registration{Membership: message.MembershipActive, Epoch: 1,
		ExchangeKey: [32]byte(self.Credential.EpochKeys.Keys[0])}
	f.announceLeader()
	return f
}

// removeEpochs makes the operator one that has never run.
func (f *fixture) removeEpochs() {
	protocoltest.Require(f.keyFile.updateKeys(func(keys *identity.KeyFile) error { keys.Epochs = nil; return nil }))
	f.registration = message.Registration{Membership: message.MembershipActive}
}

func (f *fixture) announceLeader() {
	f.sendFromReplica(f.leader, &message.LeaderAnnouncement{Term: f.term})
	f.loop.Schedule(message.HeartbeatInterval, f.announceLeader)
}

func (f *fixture) sendFromReplica(replica int, m message.Message) {
	switch {
	case f.isSilent[replica]:
	case f.transmit != nil:
		f.transmit(replica, m)
	default:
		f.sendToOperator(f.cluster.Genesis.Referees[replica].Key, m)
	}
}

func (f *fixture) sendToOperator(from signature.PublicKey, m message.Message) {
	for _, p := range f.processes {
		p.Schedule(networkDelay, func() {
			p.HandleMessage(from, protocoltest.Require(message.Decode(message.Append(nil, m))))
		})
	}
}

func (f *fixture) handleMessage(to signature.PublicKey, received message.Message) {
	replica := protocol.FindParty(f.cluster.Genesis.Referees, to)
	if replica >= 0 && f.isSilent[replica] {
		return
	}
	f.received = append(f.received, received)
	switch received := received.(type) {
	case *message.Heartbeat:
		if received.Registration != f.registration {
			f.sendFromReplica(replica, new(f.registration))
		}
	case *message.EpochRegistration:
		if f.onRegistration != nil {
			f.onRegistration(received)
		}
		if received.Keys.Epoch > f.registration.Epoch {
			f.registration.Epoch, f.registration.ExchangeKey = received.Keys.Epoch, [32]byte(received.Keys.Keys[0])
		}
	case *message.CertifiedOutcomeRequest:
		if f.omitsOutcomes[replica] {
			batch := f.newBatch(received.OutcomeRequest, uint64(len(f.outcomes)), nil)
			batch.CertifiedOutcomes = f.certifyOutcomes(received.PinnedSize)
			f.sendFromReplica(replica, batch)
		} else if received.Audit == nil {
			f.answerPoll(replica, received.OutcomeRequest, f.loop.Now()+message.OutcomePollTimeout)
		} else if received.Audit.Limit == math.MaxInt64 {
			f.answerPoll(replica, received.OutcomeRequest, f.loop.Now())
		} else if received.Audit.Limit <= uint64(len(f.outcomes)) {
			f.sendFromReplica(replica, f.newBatch(received.OutcomeRequest, received.Audit.Limit, received.Audit.KnownIndices))
		}
	case *message.CertifiedOutcomeQuery:
		var current []*protocol.Outcome
		for _, outcome := range f.outcomes {
			if !f.omitsOutcomes[replica] && outcome.Record != nil &&
				bytes.Equal(outcome.Record.PublicKey, received.PublicKey) {
				current = []*protocol.Outcome{outcome}
			}
		}
		f.sendFromReplica(replica, &message.CertifiedOutcomeResponse{QueryID: received.QueryID,
			CertifiedOutcomes: f.certifyOutcomes(received.PinnedSize, current...),
			InclusionProof:    f.proveInclusion(received.ProvenIndex)})
	case *message.ConsistencyRequest:
		if received.NewSize <= uint64(len(f.outcomes)+1) {
			hashes := protocoltest.Require(tlog.ProveTree(int64(received.NewSize), int64(received.OldSize), f.buildTree()))
			f.sendFromReplica(replica, &message.ConsistencyProof{ConsistencyRequest: *received, Proof: record.NewProof(hashes)})
		}
	case *message.StatementQuery:
		f.sendFromReplica(replica, &message.StatementConfirmation{QueryID: received.QueryID})
	}
}

// proveInclusion returns nil unless ledgerIndex is that of an outcome.
func (f *fixture) proveInclusion(ledgerIndex uint64) record.Proof {
	if ledgerIndex == 0 || ledgerIndex > uint64(len(f.outcomes)) {
		return nil
	}
	size := int64(len(f.outcomes) + 1)
	return record.NewProof(protocoltest.Require(tlog.ProveRecord(size, int64(ledgerIndex), f.buildTree())))
}

func (f *fixture) answerPoll(replica int, request message.OutcomeRequest, deadline time.Duration) {
	size := uint64(len(f.outcomes))
	if size <= request.After && f.loop.Now() < deadline {
		f.loop.Schedule(10*networkDelay, func() { f.answerPoll(replica, request, deadline) })
		return
	}
	if size < request.After {
		return
	}
	f.sendFromReplica(replica, f.newBatch(request, min(size, request.After+testBatchSize), f.prunedIndices))
}

// issuedKey is one generation of a key.
type issuedKey struct {
	session *protocoltest.Session
	record  *protocol.KeyRecord
}

func (f *fixture) commitRecord(
	session *protocoltest.Session, record *protocol.KeyRecord, recoveryData *protocol.RecoveryData,
) issuedKey {
	f.outcomes = append(f.outcomes, &protocol.Outcome{LedgerIndex: uint64(len(f.outcomes) + 1),
		Descriptor: *session.Descriptor, Record: record, RecoveryData: recoveryData,
		ExchangeProofs: session.Signed.ExchangeProofs})
	return issuedKey{session, record}
}

func (f *fixture) commitUnanimous(session *protocoltest.Session) issuedKey {
	return f.commitRecord(session, session.IssueUnanimous(), nil)
}

// issueKeys issues keys on alternating curves.
func (f *fixture) issueKeys(count int) (keys []issuedKey) {
	for index := range count {
		keys = append(keys, f.commitUnanimous(f.cluster.NewSession(protocoltest.Curves[index%2])))
	}
	return keys
}

// issueWhileAbsent issues a key without the operator. If isPoisoned, dealer 2 gives it an invalid ordinary share.
func (f *fixture) issueWhileAbsent(isPoisoned bool) issuedKey {
	session, self := f.cluster.NewSession(group.Ed25519), protocol.NewIndexRange(1)
	if isPoisoned {
		session.Dealings[1] = session.CorruptShares(2, self, 1)
	}
	record, recoveryData := session.IssueDisputed(session.GetAllIndices()&^self, self)
	return f.commitRecord(session, record, recoveryData)
}

func listReceived[T message.Message](f *fixture) (found []T) {
	for _, received := range f.received {
		if typed, isType := received.(T); isType {
			found = append(found, typed)
		}
	}
	return found
}

// process is one run of the operator. It is the loop and the sender of its node.
type process struct {
	*Node
	fixture   *fixture
	database  *kvtest.Memory
	isStopped bool
	failure   error
	// heldWork, while it is not nil, receives the completions of slow tasks instead of running them.
	heldWork *[]func()
	isSlow   bool
}

func (p *process) Now() time.Duration { return p.fixture.loop.Now() }

func (p *process) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	return p.fixture.loop.Schedule(delay, func() {
		if !p.isStopped {
			callback()
		}
	})
}

func (p *process) Offload(work, done func()) {
	p.Schedule(networkDelay, func() {
		p.isSlow = false
		work()
		if p.isSlow && p.heldWork != nil {
			*p.heldWork = append(*p.heldWork, done)
		} else {
			done()
		}
	})
}

func (p *process) Send(to signature.PublicKey, m message.Message) {
	encoded := message.Append(nil, m)
	p.fixture.loop.Schedule(networkDelay, func() {
		p.fixture.handleMessage(to, protocoltest.Require(message.Decode(encoded)))
	})
}

// startProcess starts a connected copy of the operator, with the fixture's key file unless an option replaces it.
func (f *fixture) startProcess(database *kvtest.Memory, changes ...func(*Options)) *process {
	p := &process{fixture: f, database: database}
	options := Options{
		Genesis: f.cluster.Genesis, Keys: f.keyFile.readKeys(), UpdateKeyFile: f.keyFile.updateKeys, Database: database,
		Loop: p, Sender: p, Random: protocoltest.NewRandom(fmt.Sprint(len(f.processes))),
		Logger:    slog.New(slog.DiscardHandler),
		WallClock: func() time.Time { return time.Unix(0, 0).Add(f.loop.Now()) },
		OnFailure: func(err error) { p.failure, p.isStopped = err, true },

		HeaderDirectory:  filedirtest.NewDirectory(kvtest.NewMemory()),
		WitnessDirectory: filedirtest.NewDirectory(kvtest.NewMemory()),
		RunSlowTask:      func(task func()) { p.isSlow = true; task() },
	}
	for _, change := range changes {
		change(&options)
	}
	p.Node = protocoltest.Require(NewNode(f.Context(), options))
	f.processes = append(f.processes, p)
	for _, party := range slices.Concat(f.cluster.Genesis.Referees, f.cluster.Genesis.Coordinators) {
		p.HandleConnect(party.Key)
	}
	f.sendFromReplica(f.leader, &message.LeaderAnnouncement{Term: f.term})
	return p
}

// crashProcess stops the process with a power loss that keeps keptCount unsynced commits, and returns its disk.
func (p *process) crashProcess(keptCount int) *kvtest.Memory {
	p.isStopped = true
	return p.database.Crash(min(keptCount, p.database.CountUnsynced()))
}

func (p *process) exportShare(key issuedKey) (share *Share, err error) {
	isDone := false
	p.ExportShare(key.record.PublicKey, func(found *Share, cause error) { share, err, isDone = found, cause, true })
	for deadline := p.Now() + 2*fetchTimeout; !isDone; {
		if !p.fixture.loop.Step(deadline) {
			p.fixture.Fatal("ExportShare never called back")
		}
	}
	return share, err
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireValidShare(key issuedKey, share *Share) {
	f.Helper()
	commitments := protocoltest.Require(key.session.DecodeCommitments(&key.record.Transcript))
	if share == nil || !commitments.VerifyShare(key.session.Group, int(share.Index), share.Value) {
		f.Fatalf("the share of session %s is missing or does not match the recorded commitments", key.session.SessionID)
	}
}

// requireShares checks that the store holds a valid share of each key, and no other share.
func (p *process) requireShares(keys ...issuedKey) {
	p.fixture.Helper()
	for _, key := range keys {
		p.fixture.requireValidShare(key, p.readShare(key.record.PublicKey))
	}
	if status := p.GetStatus(); status.ShareCount != uint64(len(keys)) || p.failure != nil {
		p.fixture.Fatalf("share_count is %d, expected %d; failure is %v", status.ShareCount, len(keys), p.failure)
	}
}
