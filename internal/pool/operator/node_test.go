package operator

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func (f *fixture) sendFromCoordinator(m message.Message) {
	f.sendToOperator(f.cluster.Genesis.Coordinators[0].Key, m)
}

func (f *fixture) requireDealings(session *protocoltest.Session, expectedCount int) {
	f.Helper()
	responses := listReceived[*message.DealResponse](f)
	for _, response := range responses {
		if !bytes.Equal(wire.Encode(&response.Dealing), wire.Encode(session.Dealings[0])) {
			f.Fatal("the operator sent a conflicting dealing")
		}
	}
	if len(responses) != expectedCount {
		f.Fatalf("the operator sent %d dealings, expected %d", len(responses), expectedCount)
	}
}

func TestSecondCopyAndDuplicatesAreHarmless(t *testing.T) {
	f := newFixture(t)
	copies := []*process{f.startProcess(kvtest.NewMemory()), f.startProcess(kvtest.NewMemory())}
	session := f.cluster.NewSession(group.Ed25519)
	for range 2 {
		f.sendFromReplica(1, &message.DealRequest{Signed: session.Signed})
	}
	f.loop.Advance(time.Second)
	f.requireDealings(session, 4)
	keys := append(f.issueKeys(4), f.commitUnanimous(session))
	f.loop.Advance(time.Second)
	for _, p := range copies {
		p.requireShares(keys...)
		if status := p.GetStatus(); status.OpenSessionCount > 0 || status.PendingEvidenceCount > 0 {
			t.Fatalf("status is %+v", status)
		}
	}
}

func TestReshareDealsFromStoredOrFetchedShare(t *testing.T) {
	for _, isStored := range []bool{true, false} {
		f := newFixture(t)
		issued := f.issueKeys(2)[1]
		p := f.startProcess(kvtest.NewMemory())
		if isStored {
			f.loop.Advance(time.Second)
		}
		reshare := f.cluster.NewReshare(issued.session, issued.record, 1)
		p.HandleMessage(f.cluster.Genesis.Referees[1].Key, &message.DealRequest{Signed: reshare.Signed})
		f.loop.Advance(time.Second)
		f.requireDealings(reshare, 1)
		if isFetched := len(listReceived[*message.CertifiedOutcomeQuery](f)) > 0; isFetched == isStored {
			t.Fatalf("isFetched is %t when isStored is %t", isFetched, isStored)
		}
	}
}

func TestDelayedResponseDoesNotAnswerALaterLookup(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.requireValidShare(issued, protocoltest.Require(p.exportShare(issued)))
	delayed := &message.CertifiedOutcomeResponse{QueryID: listReceived[*message.CertifiedOutcomeQuery](f)[0].QueryID,
		CertifiedOutcomes: f.certifyOutcomes(0, f.outcomes[0])}
	reshared := f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
	f.sendFromReplica(1, delayed)
	f.requireValidShare(reshared, protocoltest.Require(p.exportShare(issued)))
}

func TestEvidenceIsResentUntilSettled(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.isSilent[f.leader] = true
	session := f.cluster.NewSession(group.Ed25519)
	culprit := session.GetDealer(3).SigningKey
	f.sendFromReplica(1, &message.DealRequest{Signed: session.Signed})
	f.sendFromReplica(2, &message.DisputeUpdate{Signed: session.Signed,
		Dealings: []protocol.Dealing{*session.CorruptShares(3, protocol.NewIndexRange(1), 1)}})
	f.loop.Advance(5 * networkDelay)
	if count := len(listReceived[*message.EvidenceSubmission](f)); count != 1 {
		t.Fatalf("the runner received %d submissions, expected 1", count)
	}
	f.received = nil

	p = f.startProcess(p.crashProcess(0))
	f.loop.Advance(time.Minute)
	f.leader, f.term = 1, 2
	f.sendFromReplica(f.leader, &message.LeaderAnnouncement{Term: f.term})
	f.loop.Advance(5 * networkDelay)
	submissions := listReceived[*message.EvidenceSubmission](f)
	if len(submissions) != 1 || protocoltest.Require(submissions[0].Evidence.Judge()).Culprit.SigningKey != culprit {
		t.Fatalf("the new leader received %d submissions, expected 1 that convicts dealer 3", len(submissions))
	}

	f.sendFromCoordinator(&message.EvidenceSettled{Culprit: culprit})
	f.loop.Advance(time.Second)
	if count := len(listReceived[*message.EvidenceSubmission](f)); count < 3 || p.GetStatus().PendingEvidenceCount != 1 {
		t.Fatalf("%d submissions after a coordinator claimed the settlement", count)
	}
	f.sendFromReplica(f.leader, &message.EvidenceSettled{Culprit: culprit})
	f.loop.Advance(5 * networkDelay)
	f.received = nil
	f.loop.Advance(time.Minute)
	f.startProcess(p.database.Clone())
	f.loop.Advance(time.Second)
	if count := len(listReceived[*message.EvidenceSubmission](f)); count > 0 {
		t.Fatalf("%d submissions after the settlement", count)
	}
}

func TestPossessionProofs(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(2)
	f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	keys = append(keys, f.issueKeys(1)...) // Not stored when its challenge arrives.
	for _, key := range []issuedKey{keys[2], keys[1], keys[0]} {
		f.received = nil
		challenge := &message.PossessionChallenge{Nonce: key.session.Context, SessionID: key.session.SessionID,
			PublicKey: key.record.PublicKey}
		f.sendFromCoordinator(challenge)
		f.sendFromReplica(2, challenge)
		f.loop.Advance(time.Second)
		proofs := listReceived[*message.PossessionProof](f)
		commitments := protocoltest.Require(key.session.DecodeCommitments(&key.record.Transcript))
		if len(proofs) != 1 || !challenge.VerifyProof(key.session.Group, commitments, 1, proofs[0]) {
			t.Fatalf("proofs are %v, expected a valid one for the referee only", proofs)
		}
	}
	f.received = nil
	f.sendFromReplica(2, &message.PossessionChallenge{Nonce: protocol.Digest{7}, PublicKey: []byte("unknown")})
	f.loop.Advance(time.Second)
	if proofs := listReceived[*message.PossessionProof](f); len(proofs) != 1 || proofs[0].Nonce[0] != 7 ||
		proofs[0].Proof != nil {
		t.Fatalf("proofs for an unknown key are %v, expected an empty one", proofs)
	}
}

func TestOperatorLearnsMembershipAfterRestart(t *testing.T) {
	for _, membership := range []message.Membership{message.MembershipEjected, message.MembershipRetired} {
		f := newFixture(t)
		keys := f.issueKeys(1)
		f.registration.Membership = membership
		p := f.startProcess(kvtest.NewMemory(), func(options *Options) { options.RotationInterval = time.Second })
		f.loop.Advance(10 * time.Second)
		status := p.GetStatus()
		if status.Membership != membershipNames[membership] || !strings.Contains(status.Reason, status.Membership) ||
			!errors.Is(p.CheckReadiness(), telemetry.ErrNeverReady) {
			t.Fatalf("status is %+v", status)
		}
		if _, err := p.RotateEpoch(); err == nil || len(listReceived[*message.EpochRegistration](f)) > 0 {
			t.Fatalf("an operator that is %s registers epochs", status.Membership)
		}
		p.requireShares(keys...)
	}
}

func TestMetricsShowShareCounts(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(3)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(newStatusCollector(p.GetStatus))
	values := make(map[string]float64)
	for _, family := range protocoltest.Require(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				values[family.GetName()+"/"+label.GetValue()] = metric.GetGauge().GetValue()
			}
		}
	}
	if values["keyforge_operator_shares/stored"] != 3 || values["keyforge_operator_shares/lost"] != 0 ||
		values["keyforge_operator_membership/active"] != 1 {
		t.Fatalf("metrics are %v", values)
	}
}

func FuzzDecodeStoredEvidence(f *testing.F) {
	session := protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519)
	f.Add(
		wire.Encode(storedEvidence{&message.EvidenceSubmission{Evidence: *session.NewDealingEvidence(session.Dealings[0])}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if stored := (storedEvidence{new(message.EvidenceSubmission)}); wire.Decode(data, stored) == nil &&
			!bytes.Equal(wire.Encode(stored), data) {
			t.Fatal("stored evidence has two encodings")
		}
	})
}
