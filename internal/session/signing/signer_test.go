package signing

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// signerFixture is member 1 of a committee of 3 of 4, and a valid request for it.
type signerFixture struct {
	*testing.T
	*Signer
	loop      eventloop.Virtual
	genesis   *protocol.Genesis
	now       time.Time
	branchErr error
	body      record.SpendingRequest
	request   message.NonceRequest
	sent      []message.Message
	// pin is that of the share.
	pin protocol.Digest
	// omitsNextNonce is that of each request for a partial signature.
	omitsNextNonce bool
	lookupCount    int
	log            strings.Builder
}

func newSignerFixture(t *testing.T) *signerFixture {
	cluster := protocoltest.NewCluster(4, 4, 3)
	session := cluster.NewSession(group.Secp256k1)
	key := session.IssueUnanimous()
	f := &signerFixture{T: t, genesis: cluster.Genesis, now: ledgertest.Now}
	f.request.Context = protocol.SigningContext{ClusterID: session.ClusterID, SessionID: session.SessionID,
		Curve: session.Curve, Commitments: slices.Clone(key.Commitments), Message: []byte("message")}
	f.body.DelayStart = record.NewTimestamp(f.now.Add(-protocol.DefaultEnrollmentDelay))
	f.body.Authorization = ledgertest.SignAuthorization(session.ClusterID, protocoltest.NewKey("credential").GetSigner(),
		protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: key.PublicKey, Expiry: uint64(f.now.UnixMilli()),
			MessageDigest: protocol.ComputeMessageDigest(f.request.Salt, f.request.Context.Message)})
	f.certifyBody(record.CertificationQuorum)
	share, links := session.DeriveShares(key)[0], map[protocol.Digest]protocol.ChainLink{}
	f.Signer = NewSigner(SignerConfig{
		Policy: Policy{Authority: f.genesis, WallClock: func() time.Time { return f.now },
			ReadObservedDelayStart: func(record.Timestamp) record.Timestamp { return 0 },
			ReadLink:               func(root protocol.Digest) (protocol.ChainLink, error) { return links[root], nil },
			StoreLink: func(root protocol.Digest, link *protocol.ChainLink) error {
				links[root] = *link
				return nil
			},
			CheckBranch: func() error { return f.branchErr }},
		SigningKey: cluster.GetOperator(session.GetMember(1)).SigningKey,
		Loop:       &f.loop, Sender: f, Random: rand.Reader, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
		FindShare: func(_ []byte, _ protocol.SessionID, done func(Share)) {
			f.lookupCount++
			done(Share{Index: 1, Value: share, Pin: f.pin})
		},
	})
	return f
}

func (f *signerFixture) Send(_ signature.PublicKey, m message.Message) { f.sent = append(f.sent, m) }

// certifyBody makes the body the only entry of a log, without the ledger's checks.
func (f *signerFixture) certifyBody(signerCount int) {
	entry := wire.Encode(&record.Record{Body: &f.body})
	checkpoint := record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(entry))}
	for signer, replica := range f.genesis.Referees[:signerCount] {
		checkpoint.Approvals = append(checkpoint.Approvals, protocol.Approval{Signer: uint8(signer),
			Signature: protocoltest.NewKey(replica.Name).Sign(checkpoint.ComputeDigest(f.genesis.ClusterID))})
	}
	f.request.Request = record.CertifiedEntry{Checkpoint: checkpoint, Entry: entry}
	f.request.Context.AuthorizationDigest = f.body.Authorization.ComputeDigest(f.genesis.ClusterID)
}

func (f *signerFixture) requestNonce() error {
	return f.joinRun(f.genesis.Coordinators[0].Key, &f.request)
}

// requestPartial lists the nonce of the signer's message with the given index, and two new ones.
func (f *signerFixture) requestPartial(messageIndex int) error {
	response, isFirst := f.sent[messageIndex].(*message.NonceResponse)
	if !isFirst {
		response = &f.sent[messageIndex].(*message.PartialResponse).Next
	}
	_, other := frost.GenerateNonce(rand.Reader, group.Secp256k1Group, group.Secp256k1Group.NewScalar())
	return f.continueRun(f.genesis.Coordinators[0].Key, &message.PartialRequest{Attempt: protocol.SigningAttempt{
		Signers: protocol.NewIndexRange(3), Nonces: slices.Concat(response.Nonce.Points, other.Points, other.Points)},
		OmitsNextNonce: f.omitsNextNonce})
}

// requireResult checks err and the number of messages so far. An empty expectedText requires success.
func (f *signerFixture) requireResult(err error, expectedText string, expectedCount int) {
	f.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) ||
		len(f.sent) != expectedCount {
		f.Fatalf("error is %v after %d messages, expected %q after %d", err, len(f.sent), expectedText, expectedCount)
	}
}

func TestSignerRefusesUnauthorizedRequests(t *testing.T) {
	for _, c := range []struct {
		name, expectedText string
		change             func(*signerFixture)
	}{
		{"two replicas", "not certified", func(f *signerFixture) { f.certifyBody(2) }},
		{"changed record", "does not contain", func(f *signerFixture) { f.request.Request.Entry[10]++ }},
		{"unsigned", "is invalid", func(f *signerFixture) { f.body.Authorization.Expiry++; f.certifyBody(3) }},
		{"export", "purpose 2", func(f *signerFixture) { f.body.Authorization.Purpose++; f.certifyBody(3) }},
		{"expired", "expired", func(f *signerFixture) { f.now = f.now.Add(time.Millisecond) }},
		{"within the delay", "enrollment_delay", func(f *signerFixture) { f.now = f.now.Add(-time.Millisecond) }},
		{"fork", "fork", func(f *signerFixture) { f.branchErr = errors.New("fork") }},
		{"message", "another message", func(f *signerFixture) { f.request.Context.Message[0]++ }},
		{"tweaks", "other tweaks", func(f *signerFixture) { f.request.Context.Tweaks = []frost.Tweak{{}} }},
		{"key", "another key", func(f *signerFixture) { f.request.Context.Commitments[0] ^= 1 }},
		{"cluster", "cluster ID", func(f *signerFixture) { f.request.Context.ClusterID[0]++ }},
		{"digest", "another authorization", func(f *signerFixture) { f.request.Context.AuthorizationDigest[0]++ }},
		{"threshold", "threshold", func(f *signerFixture) {
			f.request.Context.Commitments = f.request.Context.Commitments[:33]
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newSignerFixture(t)
			c.change(f)
			f.requireResult(f.requestNonce(), c.expectedText, 0)
		})
	}
}

func TestSignerUsesANonceOnce(t *testing.T) {
	f := newSignerFixture(t)
	f.requireResult(f.requestNonce(), "", 1)
	f.requireResult(f.requestPartial(0), "", 2)
	f.requireResult(f.requestPartial(0), frost.ErrNonceMismatch.Error(), 2)

	// The same request yields another nonce once the run is forgotten, as it does after a restart.
	f.loop.Advance(runTimeout)
	f.requireResult(f.requestPartial(1), "is unknown", 2)
	f.requireResult(f.requestNonce(), "", 3)
	f.requireResult(f.requestPartial(0), frost.ErrNonceMismatch.Error(), 3)
}

func TestSignerLimitsTheAttemptsOfARun(t *testing.T) {
	f := newSignerFixture(t)
	f.requireResult(errors.Join(f.requestNonce(), f.requestPartial(0), f.requestPartial(1)), "", 3)
	f.requireResult(f.requestPartial(2), "exceeds the 2 attempts", 3)
}

func TestSignerChecksTheExpiryBeforeEachPartialSignature(t *testing.T) {
	f := newSignerFixture(t)
	f.requireResult(f.requestNonce(), "", 1)
	f.now = f.now.Add(time.Millisecond)
	f.requireResult(f.requestPartial(0), "expired", 1)
}

func TestSignerServesOnlyCoordinators(t *testing.T) {
	f := newSignerFixture(t)
	if f.HandleMessage(protocoltest.NewKey("other").GetPublicKey(), &f.request) || len(f.sent) > 0 {
		t.Errorf("the signer consumed the request of another peer, and sent %d messages", len(f.sent))
	}
}

func TestSignerRefusesTrailingNonceBytes(t *testing.T) {
	f := newSignerFixture(t)
	f.requireResult(f.requestNonce(), "", 1)
	attempt := protocol.SigningAttempt{Signers: protocol.NewIndexRange(3),
		Nonces: slices.Repeat(f.sent[0].(*message.NonceResponse).Nonce.Points, 4)}
	f.requireResult(f.continueRun(f.genesis.Coordinators[0].Key, &message.PartialRequest{Attempt: attempt}),
		"the nonces have 264 bytes", 1)
}

func TestSignerDrawsAnOmittedNonceOnlyOnRequest(t *testing.T) {
	f := newSignerFixture(t)
	f.omitsNextNonce = true
	f.requireResult(f.requestNonce(), "", 1)
	f.requireResult(f.requestPartial(0), "", 2)
	if next := f.sent[1].(*message.PartialResponse).Next.Nonce; len(next.Points) > 0 {
		t.Errorf("the response has nonce %x, expected none", next.Points)
	}
	f.requireResult(f.requestNonce(), "", 3)
	f.requireResult(f.requestNonce(), "", 4)
	getPoints := func(index int) []byte { return f.sent[index].(*message.NonceResponse).Nonce.Points }
	if slices.Equal(getPoints(0), getPoints(2)) || !slices.Equal(getPoints(2), getPoints(3)) {
		t.Errorf("the nonces are %x, %x and %x, expected one new nonce twice", getPoints(0), getPoints(2), getPoints(3))
	}
	f.requireResult(f.requestPartial(2), "", 5)
}

func TestSignerWithoutANextNonceRefusesItsUsedOne(t *testing.T) {
	f := newSignerFixture(t)
	f.omitsNextNonce = true
	f.requireResult(f.requestNonce(), "", 1)
	f.requireResult(f.requestPartial(0), "", 2)
	f.requireResult(f.requestPartial(0), frost.ErrNonceUsed.Error(), 2)
}

func TestSignerRefusesARequestFromBeforeTheLastResort(t *testing.T) {
	now := record.NewTimestamp(ledgertest.Now) // The request has ledger index 0 and time 0.
	for name, c := range map[string]struct {
		lastResort   LastResort
		expectedText string
		sentCount    int
	}{
		"no last resort":            {LastResort{}, "", 1},
		"only the fence":            {LastResort{IsAwaitingRecord: true}, "last resort", 0},
		"lower index":               {LastResort{Index: 1}, "last resort", 0},
		"earlier time":              {LastResort{Time: now}, "last resort", 0},
		"last resort in the future": {LastResort{Time: now + 1}, "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSignerFixture(t)
			f.config.LastResort = &c.lastResort
			f.requireResult(f.requestNonce(), c.expectedText, c.sentCount)
		})
	}
}
