package worker

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// fixture is the host and the network of replica 0's worker, in an idle cluster with one open session.
type fixture struct {
	*Worker
	genesis *protocol.Genesis
	session *protocoltest.Session
	// draft is the unanimous one of session, with inputs.
	draft  *protocol.KeyDraft
	inputs *protocol.DisputeInputs
	loop   eventloop.Virtual
	sent   []message.Message
}

func newFixture() *fixture {
	cluster := protocoltest.NewCluster(4, 4, 3)
	s := cluster.NewSession(group.Ed25519)
	all := s.GetAllIndices()
	f := &fixture{genesis: cluster.Genesis, session: s, inputs: new(protocol.DisputeInputs),
		draft: &protocol.KeyDraft{Qualified: all, Dispute: new(protocol.DisputeRecord)}}
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		f.inputs.Dealings[index] = protocoltest.Require(s.ParseBody(dealing))
	}
	for _, receiver := range s.Receivers {
		f.draft.Dispute.Acknowledgements = append(f.draft.Dispute.Acknowledgements,
			receiver.CreateAcknowledgement(all, &digests, receiver.CombinePads(all, &digests)))
	}
	f.Worker = New(Config{Genesis: f.genesis, Loop: &f.loop, Sender: f, Host: f, Logger: slog.New(slog.DiscardHandler)})
	return f
}

func (f *fixture) Send(_ signature.PublicKey, m message.Message) { f.sent = append(f.sent, m) }
func (*fixture) IsConnected(signature.PublicKey) bool            { return true }
func (*fixture) GetRoundTrip(signature.PublicKey) time.Duration  { return 0 }
func (*fixture) IsBusy() bool                                    { return false }
func (*fixture) GetDistance() time.Duration                      { return 0 }
func (*fixture) GetLeader() (int, bool)                          { return 0, true }
func (*fixture) GetReplicaLink(int) scheduler.Link               { return scheduler.Link{IsConnected: true} }
func (*fixture) ListWorkers(int) []signature.PublicKey           { return nil }
func (*fixture) GetSessionState(uint64) SessionState             { return SessionOpen }

func (f *fixture) FindReplica(peer signature.PublicKey) int {
	return slices.IndexFunc(f.genesis.Referees, func(replica protocol.Party) bool { return replica.Key == peer })
}

// takeSent advances the time by duration, empties f.sent, and returns its messages of type M.
func takeSent[M message.Message](f *fixture, duration time.Duration) (taken []M) {
	f.loop.Advance(duration)
	for _, m := range f.sent {
		if typed, hasType := m.(M); hasType {
			taken = append(taken, typed)
		}
	}
	f.sent = nil
	return taken
}

func (f *fixture) refuseDraft(draft *protocol.KeyDraft) {
	for replica := range uint8(protocol.RefereeCount) {
		f.HandleMessage(f.genesis.Referees[0].Key,
			&message.DraftReceipt{SessionID: f.session.SessionID, DraftDigest: draft.ComputeDigest(), Verifier: replica})
	}
}

// The failure of the replaced draft would otherwise end the round of the current one, for which the session waits.
func TestResultOfAReplacedDraftIsDiscarded(t *testing.T) {
	f := newFixture()
	for _, draft := range []*protocol.KeyDraft{{Dispute: new(protocol.DisputeRecord)}, f.draft} {
		f.collector.VerifyKey(f.session.Session, draft, f.inputs, func(err error) {
			t.Errorf("a round ended with the error %v, expected it to wait for a signature", err)
		})
	}
	if drafts := takeSent[*message.VerifiedDraft](f, time.Millisecond); len(drafts) != 1 ||
		drafts[0].DraftDigest != f.draft.ComputeDigest() {
		t.Fatalf("the replica received %d drafts, expected only the latest", len(drafts))
	}
}

func TestOnlyTheLatestDraftIsRetried(t *testing.T) {
	f := newFixture()
	for range 2 {
		f.loop.Advance(minRetryDelay / 2)
		f.collector.VerifyKey(f.session.Session, f.draft, f.inputs, func(error) { t.Error("a refused round ended") })
		f.refuseDraft(f.draft)
	}
	f.sent = nil
	for expectedCount := range 2 { // The retry delays of the two rounds end in turn.
		if count := len(takeSent[*message.KeyVerificationRequest](f, minRetryDelay/2)); count != expectedCount {
			t.Fatalf("%d requests followed the retry delay of round %d, expected %d", count, expectedCount, expectedCount)
		}
	}
}

func TestFinishedSessionIsNotRetried(t *testing.T) {
	f := newFixture()
	f.collector.VerifyKey(f.session.Session, f.draft, f.inputs, func(error) { t.Error("a refused round ended") })
	f.refuseDraft(f.draft)
	f.collector.FinishSession(f.session.SessionID)
	f.sent = nil
	if count := len(takeSent[message.Message](f, time.Minute)); count != 0 {
		t.Fatalf("the worker sent %d messages after the session, expected none", count)
	}
}

func TestVerifierTakesAnAcknowledgementOnlyFromItsMember(t *testing.T) {
	f := newFixture()
	request := &message.KeyVerificationRequest{Descriptor: *f.session.Descriptor}
	for _, dealing := range f.session.Dealings {
		request.Dealings = append(request.Dealings, *dealing)
	}
	f.HandleMessage(f.genesis.Referees[1].Key, request)
	for _, acknowledgement := range f.draft.Dispute.Acknowledgements {
		submission := &message.AcknowledgementSubmission{SessionID: f.session.SessionID, Acknowledgement: acknowledgement}
		f.HandleMessage(f.session.GetMember(acknowledgement.Member).SigningKey, submission)
		if acknowledgement.Member == 2 {
			submission.Acknowledgement.Signature[40]++
			f.HandleMessage(f.session.GetMember(1).SigningKey, submission)
		}
	}
	if drafts := takeSent[*message.VerifiedDraft](f, time.Second); len(drafts) != 1 || drafts[0].Record == nil {
		t.Fatalf("the verifier assembled %d drafts, expected the valid one", len(drafts))
	}
}
