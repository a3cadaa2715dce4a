package witness_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

type fixture struct {
	*refereetest.Cluster
	quorum segment.Quorum
	// witnesses is in the order of the first set.
	witnesses  []signature.PublicKey
	entryCount int
}

// startFixture returns a cluster whose ledger is certified. Seven operators give f = 2, W = 5 and k = 1.
func startFixture(t *testing.T) *fixture {
	return startFixtureWith(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
}

func startFixtureWith(t *testing.T, options refereetest.Options) *fixture {
	f := &fixture{Cluster: refereetest.StartCluster(t, options)}
	view := f.Leader.GetView()
	for _, id := range view.GetWitnessSet().Members {
		f.witnesses = append(f.witnesses, view.Registry.Operators[id].SigningKey)
	}
	f.quorum = segment.NewQuorum(len(f.witnesses), options.CommitteeSize-options.Threshold)
	f.requireCertification(f.Replicas...)
	f.Sent = nil
	return f
}

// commitEntry returns the ledger size after a new entry.
func (f *fixture) commitEntry() uint64 {
	f.Helper()
	f.entryCount++
	f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", f.entryCount))}))
	return f.Leader.GetView().Size
}

func (f *fixture) waitForResult(start func(done func(error))) (result error) {
	f.Helper()
	isFinished := false
	start(func(err error) { isFinished, result = true, err })
	f.WaitUntil("the request finishes", 10*time.Second, func() bool { return isFinished })
	return result
}

func (f *fixture) certifySize(n *referee.Node, size uint64) error {
	return f.waitForResult(func(done func(error)) {
		n.RequestCertification(size, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) { done(err) })
	})
}

// requireCertification fails the test unless each of replicas certifies the leader's ledger.
func (f *fixture) requireCertification(replicas ...*referee.Node) {
	f.Helper()
	for _, n := range replicas {
		f.RequireSuccess(f.certifySize(n, f.Leader.GetView().Size))
	}
}

// dropAcknowledgements loses those of the first count witnesses.
func (f *fixture) dropAcknowledgements(count int) {
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.SegmentAcknowledgement](m) && slices.Contains(f.witnesses[:count], m.From)
	}
}

// findSignedSize returns the largest size of a checkpoint signature in Sent, or 0.
func (f *fixture) findSignedSize() (size uint64) {
	for _, signed := range refereetest.ListSent[*message.CheckpointSignature](f.Cluster) {
		size = max(size, signed.Size)
	}
	return size
}

// groupPieces returns the pieces in Sent by their header.
func (f *fixture) groupPieces() map[segment.Header][]*segment.Piece {
	pieces := make(map[segment.Header][]*segment.Piece)
	for _, sent := range refereetest.ListSent[*message.SegmentPiece](f.Cluster) {
		pieces[sent.Header.Header] = append(pieces[sent.Header.Header], &sent.Piece)
	}
	return pieces
}

func (f *fixture) getSigningKey(n *referee.Node) *signature.PrivateKey {
	return f.KeyFiles[n.GetStatus().Name].SigningKey
}

func (f *fixture) getSegmentKeys() *segment.Keys {
	return segment.DeriveKeys(f.KeyFiles[f.Genesis.Referees[0].Name].DeriveSegmentSecret())
}

// newProposal returns the leader's proposal of the entries of view from startIndex on, after modify has changed them.
func (f *fixture) newProposal(
	view *ledger.View, startIndex uint64, modify func(*log.Segment, *segment.Header),
) *message.SegmentProposal {
	entries := protocoltest.Require(view.ReadSegment(startIndex, segment.MaxPlaintextSize))
	header := segment.Header{ClusterID: f.Genesis.ClusterID, End: segment.NewBoundary(view.ComputeCheckpoint()),
		Start: segment.NewBoundary(protocoltest.Require(view.ComputePrefixCheckpoint(startIndex)))}
	if modify != nil {
		modify(entries, &header)
	}
	header = f.getSegmentKeys().Encode(header, f.quorum, f.witnesses, wire.Encode(entries)).Header
	return &message.SegmentProposal{Header: header, Signature: f.getSigningKey(f.Leader).Sign(header.ComputeDigest())}
}

func hasProblem(n *referee.Node, text string) bool {
	return strings.Contains(fmt.Sprint(n.GetStatus().Problems), text)
}
