package signing

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const linkDelay = time.Millisecond

// ecdsaFixture connects a coordinator with the holders of one ECDSA key, and plays the referee. Holders are numbered
// from 0.
type ecdsaFixture struct {
	*signerFixture
	// coordinator is the first of the genesis. otherCoordinator is the second.
	coordinator, otherCoordinator *Coordinator
	holders                       []*ecdsaHolder
	committee                     []signature.PublicKey
	// allowsExchanges is false by default, so that the fresh pass creates the missing setups. The coordinator then
	// receives hints that refuse every exchange.
	allowsExchanges bool
	// filter may change or drop a message, and set its delay.
	filter func(*delivery)

	signatures map[message.RunID]dkls.Signature
	// verdicts holds what the evidence at the first replica proves.
	verdicts map[signature.PublicKey]protocol.Offense
	// attemptCount and freshPassCount count what the coordinator has started, and sentCount all messages.
	attemptCount, freshPassCount, sentCount int
	startedSteps                            map[string]bool
}

type delivery struct {
	from, to signature.PublicKey
	message  message.Message
	delay    time.Duration
}

// ecdsaHolder is an operator with one or more processes.
type ecdsaHolder struct {
	config    SignerConfig
	processes []*Signer
	cheater   *signingtest.ECDSACheater
	cheat     signingtest.Cheat
	// workDuration is the time that each offloaded computation takes.
	workDuration time.Duration
}

type holderLoop struct {
	*eventloop.Virtual
	holder *ecdsaHolder
}

func (l holderLoop) Offload(work, done func()) {
	l.Schedule(l.holder.workDuration, func() { l.Virtual.Offload(work, done) })
}

type senderFunc func(signature.PublicKey, message.Message)

func (f senderFunc) Send(to signature.PublicKey, m message.Message) { f(to, m) }

// newECDSAFixture returns holders that create no setups in the background.
func newECDSAFixture(t *testing.T, size, threshold int) *ecdsaFixture {
	t.Parallel()
	cluster, curve := protocoltest.NewCluster(size, size, size), group.Secp256k1Group
	cluster.Genesis.Threshold = uint8(threshold) // Signing, unlike the DKG, tolerates n-t faults at any threshold.
	polynomial := make(vss.Polynomial, threshold)
	for degree := range polynomial {
		polynomial[degree] = curve.ReduceScalar(&[64]byte{byte(degree), 1})
	}
	commitments := polynomial.Commit(curve)
	f := &ecdsaFixture{signerFixture: &signerFixture{T: t, genesis: cluster.Genesis, now: ledgertest.Now},
		signatures: make(map[message.RunID]dkls.Signature), verdicts: make(map[signature.PublicKey]protocol.Offense),
		startedSteps: make(map[string]bool), filter: func(*delivery) {}}
	f.body.Opening = &protocol.PinOpening{Salt: protocol.Digest{1}, Chain: newChain("credential", "recovery")}
	f.pin = protocol.ComputePin(protocol.SchemeECDSA, f.body.Opening.Salt,
		f.body.Opening.Chain.Root.ComputeDigest(f.genesis.ClusterID))
	f.body.Authorization = protocol.Authorization{Purpose: protocol.PurposeSignECDSA,
		PublicKey: commitments[0].AppendPublic(nil), Expiry: uint64(f.now.Add(time.Minute).UnixMilli())}
	f.request.Context = protocol.SigningContext{ClusterID: f.genesis.ClusterID, Curve: group.Secp256k1,
		Commitments: commitments.Append(nil), Tweaks: []frost.Tweak{{Value: [32]byte{7}}}}
	for offset, share := range polynomial.ListShares(curve, size) {
		key := protocoltest.NewKey(fmt.Sprint("holder-", offset))
		f.committee = append(f.committee, key.GetPublicKey())
		f.addHolder(key, share)
	}
	f.coordinator, f.otherCoordinator = f.newCoordinator(0), f.newCoordinator(1)
	return f
}

func (f *ecdsaFixture) newCoordinator(index int) *Coordinator {
	return NewCoordinator(CoordinatorConfig{Genesis: f.genesis, Loop: &f.loop,
		Sender: f.newSender(f.genesis.Coordinators[index].Key), Logger: slog.New(slog.DiscardHandler),
		IsLeader: func(peer signature.PublicKey) bool { return peer == f.genesis.Referees[0].Key }})
}

func (f *ecdsaFixture) getCoordinatorKey() signature.PublicKey { return f.genesis.Coordinators[0].Key }

func (f *ecdsaFixture) addHolder(key *signature.PrivateKey, share group.Scalar) {
	h, index, network := new(ecdsaHolder), protocol.Index(len(f.holders)+1), f.newSender(key.GetPublicKey())
	h.cheater = &signingtest.ECDSACheater{SigningKey: key, Network: network,
		ReportCheat: func(signingtest.Cheat, dkls.Step, signature.PublicKey) {}}
	h.config = SignerConfig{
		Policy: Policy{Authority: f.genesis, WallClock: func() time.Time { return f.now },
			ReadObservedDelayStart: func(record.Timestamp) record.Timestamp { return 0 },
			ReadLink:               func(protocol.Digest) (protocol.ChainLink, error) { return protocol.ChainLink{}, nil },
			CheckBranch:            func() error { return nil }},
		SigningKey: key, Loop: holderLoop{&f.loop, h}, Random: protocoltest.NewRandom(key.GetPublicKey().String()),
		Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
		Sender: senderFunc(func(to signature.PublicKey, m message.Message) {
			if !h.cheater.InterceptMessage(to, m) {
				network.Send(to, m)
			}
		}),
		FindShare:       func(_ []byte, _ protocol.SessionID, done func(Share)) { done(Share{index, share, f.pin}) },
		FindCommittee:   func(_ *protocol.SigningSession, done func([]signature.PublicKey)) { done(f.committee) },
		IsEjected:       func(peer signature.PublicKey) bool { return false },
		IsOperator:      func(peer signature.PublicKey) bool { return slices.Contains(f.committee, peer) },
		StoreAccusation: func(signature.PublicKey, message.SignerAccusation) {},
		IsBusy:          func() bool { return true },
	}
	h.processes, f.holders = []*Signer{NewSigner(h.config)}, append(f.holders, h)
}

func (f *ecdsaFixture) newSender(from signature.PublicKey) message.Sender {
	return senderFunc(func(to signature.PublicKey, m message.Message) {
		f.sentCount++
		if request, isRequest := m.(*message.ECDSARequest); isRequest {
			f.countRequest(request)
		}
		d := &delivery{from, to, protocoltest.Require(message.Decode(message.Append(nil, m))), linkDelay}
		if join, isJoin := d.message.(*message.ECDSAJoinResponse); isJoin && !f.allowsExchanges {
			join.RefusedPeers = ^join.CachedPeers
		}
		if f.filter(d); d.message != nil {
			f.loop.Schedule(d.delay, func() { f.deliverMessage(d) })
		}
	})
}

func (f *ecdsaFixture) countRequest(request *message.ECDSARequest) {
	if id := fmt.Sprint(request.AttemptNumber, request.Step); !f.startedSteps[id] {
		f.startedSteps[id] = true
		if request.Attempt != nil {
			f.attemptCount++
		}
		if request.Step.Round == dkls.RoundSetup {
			f.freshPassCount++
		}
	}
}

func (f *ecdsaFixture) deliverMessage(d *delivery) {
	if offset := slices.Index(f.committee, d.to); offset >= 0 {
		h := f.holders[offset]
		if join, isJoin := d.message.(*message.ECDSAJoinRequest); isJoin && h.cheat.Kind != "" {
			h.cheater.StartRun(d.from, join, f.committee, h.cheat, func(peer signature.PublicKey) bool {
				return f.holders[slices.Index(f.committee, peer)].cheat.Kind != ""
			})
		}
		h.cheater.ObserveMessage(d.message)
		for _, process := range h.processes {
			process.HandleMessage(d.from, d.message)
		}
		return
	}
	if index := protocol.FindParty(f.genesis.Coordinators, d.to); index >= 0 {
		[]*Coordinator{f.coordinator, f.otherCoordinator}[min(index, 1)].HandleMessage(d.from, d.message)
		return
	}
	switch m := d.message.(type) {
	case *message.SigningResult:
		f.signatures[m.RunID] = dkls.Signature{Value: m.Signature, RecoveryID: m.RecoveryID}
	case *message.ECDSAEvidenceSubmission:
		if f.verdicts[m.GetAccusedKey()] == 0 {
			f.verdicts[m.GetAccusedKey()] = protocoltest.Require(m.Evidence.Judge()).Offense
		}
	}
}

// buildAssignment authorizes a new digest.
func (f *ecdsaFixture) buildAssignment() *message.SigningAssignment {
	f.request.RunID[1]++
	digest := protocol.ComputeDigest("transaction", f.request.RunID[:])
	f.request.Context.Message = digest[:]
	f.body.Authorization.MessageDigest = protocol.ComputeMessageDigest(f.request.Salt, digest[:],
		f.request.Context.Tweaks...)
	f.body.Authorization = ledgertest.SignAuthorization(f.genesis.ClusterID, deriveSigner("credential"),
		f.body.Authorization)
	f.certifyBody(record.CertificationQuorum)
	return &message.SigningAssignment{Request: f.request, Holders: slices.Clone(f.committee), Committee: f.committee,
		Coordinator: f.getCoordinatorKey()}
}

func (f *ecdsaFixture) assignRun(assignment *message.SigningAssignment) *message.SigningAssignment {
	f.coordinator.HandleMessage(f.genesis.Referees[0].Key, assignment)
	return assignment
}

// waitForSignature verifies the result of assignment, and returns how long it has waited.
func (f *ecdsaFixture) waitForSignature(assignment *message.SigningAssignment) time.Duration {
	f.Helper()
	startTime, context := f.loop.Now(), &assignment.Request.Context
	for f.signatures[assignment.Request.RunID] == (dkls.Signature{}) {
		if !f.loop.Step(startTime + 5*time.Minute) {
			f.Fatalf("no signature after %d attempts; the holders' log:\n%s", f.attemptCount, &f.log)
		}
	}
	key := protocoltest.Require(dkls.TweakPublicKey(f.body.Authorization.PublicKey, context.Tweaks[0].Value))
	if err := dkls.VerifySignature(key, [32]byte(context.Message), f.signatures[assignment.Request.RunID]); err != nil {
		f.Fatal(err)
	}
	return f.loop.Now() - startTime
}

// requireSignature obtains a signature within the given numbers of attempts and fresh passes.
func (f *ecdsaFixture) requireSignature(maxAttemptCount, maxFreshPassCount int) time.Duration {
	f.Helper()
	f.attemptCount, f.freshPassCount = 0, 0
	duration := f.waitForSignature(f.assignRun(f.buildAssignment()))
	if f.attemptCount > maxAttemptCount || f.freshPassCount > maxFreshPassCount {
		f.Fatalf("the signature took %d attempts and %d fresh passes, expected at most %d and %d", f.attemptCount,
			f.freshPassCount, maxAttemptCount, maxFreshPassCount)
	}
	return duration
}

// requireNoSignature lets the run of assignment expire.
func (f *ecdsaFixture) requireNoSignature(assignment *message.SigningAssignment) {
	f.Helper()
	f.assignRun(assignment)
	if f.loop.Advance(ecdsaRunTimeout + runTimeout); f.signatures[assignment.Request.RunID] != (dkls.Signature{}) {
		f.Fatal("the holders have signed")
	}
}

// exchangeSetups restarts the holders with idle machines, and lets them create all setups.
func (f *ecdsaFixture) exchangeSetups() {
	for _, h := range f.holders {
		h.config.IsBusy = nil
		h.processes = []*Signer{NewSigner(h.config)}
		h.processes[0].AddECDSACommittee(f.committee)
	}
	f.loop.Advance(2 * offerRetryDelay)
}

// preferHolders makes the coordinator choose the holders with these numbers whenever they are not suspects.
func (f *ecdsaFixture) preferHolders(numbers ...int) {
	for number, key := range f.committee {
		if !slices.Contains(numbers, number) {
			f.coordinator.ecdsa.operatorPenalties.entries.Add(key, penalty{count: 100, endTime: time.Hour})
		}
	}
}
