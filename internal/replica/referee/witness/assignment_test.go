package witness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// startAssigningFixture returns a cluster whose leader assigns its segments. Ten witnesses give W = 6 and k = 2.
func startAssigningFixture(t *testing.T) (f *fixture, workers []signature.PublicKey) {
	f = startFixtureWith(t, refereetest.Options{OperatorCount: 10})
	workers = f.AddWorkersAtHighRate()
	f.Sent = nil
	return f, workers
}

// measureCertification returns the time from the submission of an entry until all replicas have certified it.
func (f *fixture) measureCertification() time.Duration {
	f.Helper()
	f.Loop.Advance(100 * time.Millisecond) // The interval after the previous segment.
	startTime := f.Loop.Now()
	f.commitEntry()
	f.requireCertification(f.Replicas...)
	return f.Loop.Now() - startTime
}

func TestWorkersSendTheAssignedSegmentsInTurn(t *testing.T) {
	f, workers := startAssigningFixture(t)
	for range len(f.Followers) {
		if duration := f.measureCertification(); duration > 50*time.Millisecond {
			t.Fatalf("the certification took %v", duration)
		}
	}
	senders := make(map[signature.PublicKey]bool)
	for _, m := range f.Sent {
		switch m.Content.(type) {
		case *message.SegmentPiece:
			senders[m.From] = slices.Contains(workers, m.From)
		case *message.SegmentProposal, *message.SegmentAcknowledgement:
			t.Fatalf("a %T was sent", m.Content)
		}
	}
	f.RequireEqual("the number of senders", len(senders), len(f.Followers))
	for header, pieces := range f.groupPieces() {
		f.RequireEqual("the number of pieces", len(pieces), len(f.witnesses))
		protocoltest.Require(f.getSegmentKeys().Decode(&header, pieces[len(pieces)-f.quorum.DataPieceCount:]))
	}
}

func TestLeaderProposesWhatAnAssignmentFailsToWitness(t *testing.T) {
	for name, isDropped := range map[string]func(*refereetest.Message) bool{
		"assignment":      refereetest.HasType[*message.SegmentAssignment],
		"signature":       refereetest.HasType[*message.SegmentSignature],
		"request":         refereetest.HasType[*message.SegmentRelayRequest],
		"acknowledgement": refereetest.HasType[*message.SignedAcknowledgement],
		"certificate":     refereetest.HasType[*message.SegmentCertificate],
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := startAssigningFixture(t)
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = isDropped(m) }
			// Each failure excludes two of the four followers.
			for _, limit := range []int64{700, 700, 50, 50} {
				if duration := f.measureCertification(); duration.Milliseconds() > limit {
					t.Fatalf("the certification took %v, expected at most %d ms", duration, limit)
				}
			}
			f.RequireEqual("the failures", f.GetMetric(f.Leader, "referee_failed_segment_assignments_total"), 2)
			f.Intercept = nil
			f.Loop.Advance(5 * time.Second)
			f.Sent = nil
			f.measureCertification()
			f.RequireEqual("the later proposals", len(refereetest.ListSent[*message.SegmentProposal](f.Cluster)), 0)
		})
	}
}

func TestForgedCertificatesWitnessNothing(t *testing.T) {
	signHeader := func(f *fixture, c *segment.Certificate) {
		digest := c.Header.ComputeDigest()
		for index, approval := range c.Header.Approvals {
			c.Header.Approvals[index].Signature = f.getSigningKey(f.Replicas[approval.Signer]).Sign(digest)
		}
		operators := f.Leader.GetView().Registry
		for index, acknowledgement := range c.Acknowledgements {
			key := f.KeyFiles[operators.FindOperatorByKey(f.witnesses[acknowledgement.Signer]).Name].SigningKey
			c.Acknowledgements[index].Signature = key.Sign(segment.ComputeAcknowledgementDigest(digest))
		}
	}
	for name, forge := range map[string]func(*fixture, *segment.Certificate){
		"valid":                    signHeader,
		"too few acknowledgements": func(_ *fixture, c *segment.Certificate) { c.Acknowledgements = c.Acknowledgements[1:] },
		"repeated witness": func(_ *fixture, c *segment.Certificate) {
			c.Acknowledgements[1] = c.Acknowledgements[0]
		},
		"unknown witness": func(_ *fixture, c *segment.Certificate) {
			c.Acknowledgements[len(c.Acknowledgements)-1].Signer = segment.MaxWitnessCount
		},
		"invalid acknowledgement": func(_ *fixture, c *segment.Certificate) { c.Acknowledgements[0].Signature[40]++ },
		"one signer":              func(_ *fixture, c *segment.Certificate) { c.Header.Approvals = c.Header.Approvals[:1] },
		"another term": func(f *fixture, c *segment.Certificate) {
			c.Header.Term++
			signHeader(f, c)
		},
		"another branch": func(f *fixture, c *segment.Certificate) {
			c.Header.End.Root = protocol.Digest{1}
			signHeader(f, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := startAssigningFixture(t)
			f.Intercept = func(m *refereetest.Message) {
				if certificate, isCertificate := m.Content.(*message.SegmentCertificate); isCertificate {
					forge(f, &certificate.Certificate)
				}
			}
			size := f.commitEntry()
			f.Loop.Advance(300 * time.Millisecond)
			f.RequireEqual("the certificates", len(refereetest.ListSent[*message.SegmentCertificate](f.Cluster)), 4)
			if isSigned := f.findSignedSize() == size; isSigned != (name == "valid") {
				t.Fatalf("the signed size is %d of %d", f.findSignedSize(), size)
			}
		})
	}
}

func TestCertificateAfterAGapWitnessesNothing(t *testing.T) {
	f, _ := startAssigningFixture(t)
	var delayed []*refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = refereetest.HasType[*message.SegmentCertificate](m); m.IsDropped {
			delayed = append(delayed, m)
		}
	}
	firstSize := f.commitEntry()
	f.Loop.Advance(100 * time.Millisecond)
	f.Intercept = nil
	size := f.commitEntry()
	if f.Loop.Advance(100 * time.Millisecond); f.findSignedSize() >= firstSize {
		t.Fatalf("size %d is signed, although entry %d is not witnessed", f.findSignedSize(), firstSize-1)
	}
	for _, m := range delayed {
		f.SendMessage(m.From, m.To, m.Content)
	}
	f.Loop.Advance(10 * time.Millisecond)
	f.RequireEqual("the signed size", int(f.findSignedSize()), int(size))
}

func TestAssignmentsMakeAFollowerSignEachEntryOnce(t *testing.T) {
	f, _ := startAssigningFixture(t)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentAssignment](m) }
	start := f.commitEntry() - 1
	end := f.commitEntry()
	f.Loop.Advance(100 * time.Millisecond)
	f.Intercept, f.Sent = nil, nil
	assign := func(from *referee.Node, start, end uint64) {
		f.SendMessage(from.GetIdentityKey(), f.Followers[0].GetIdentityKey(),
			&message.SegmentAssignment{Start: start, End: end, Sender: uint8(slices.Index(f.Replicas, f.Leader))})
		f.Loop.Advance(10 * time.Millisecond)
	}
	requireSignatureCount := func(expected int) {
		t.Helper()
		f.RequireEqual("the signatures", len(refereetest.ListSent[*message.SegmentSignature](f.Cluster)), expected)
	}
	assign(f.Followers[1], start, end)
	assign(f.Leader, start-1, end)
	requireSignatureCount(0)
	assign(f.Leader, start, end)
	assign(f.Leader, start, end)
	assign(f.Leader, start, end-1)
	assign(f.Leader, start+1, end)
	requireSignatureCount(1)
}

// Its disk may be rolled back, and so may those of the replicas that have committed the entries.
func TestFollowerSignsNoAssignmentBeforeTheCheckAfterItsStart(t *testing.T) {
	f := startFixture(t)
	f.modifyHeadReports(f.quorum.WitnessCount, func(m *refereetest.Message, _ *message.HeadReport) { m.IsDropped = true })
	f.RestartAllReplicas()
	f.WaitForLeader()
	follower := f.Replicas[(slices.Index(f.Replicas, f.Leader)+1)%len(f.Replicas)]
	end := f.commitEntry()
	f.Loop.Advance(100 * time.Millisecond)
	f.SendMessage(f.Leader.GetIdentityKey(), follower.GetIdentityKey(),
		&message.SegmentAssignment{Start: end - 1, End: end, Sender: uint8(slices.Index(f.Replicas, f.Leader))})
	f.Loop.Advance(time.Second)
	f.RequireEqual("the signatures", len(refereetest.ListSent[*message.SegmentSignature](f.Cluster)), 0)
}

// One follower's worker sends each certificate shortly before the assignment's timeout.
func TestSlowWorkerLosesItsAssignments(t *testing.T) {
	const delay = 500 * time.Millisecond
	f, workers := startAssigningFixture(t)
	slowWorker := workers[slices.Index(f.Replicas, f.Followers[0])]
	f.Intercept = func(m *refereetest.Message) {
		if m.From == slowWorker && refereetest.HasType[*message.SegmentCertificate](m) {
			m.Delay += delay
		}
	}
	slowCount := 0
	for range 40 {
		if f.measureCertification() >= delay {
			slowCount++
		}
	}
	if slowCount == 0 || slowCount > 4 {
		t.Fatalf("%d of 40 certifications took %v, expected 1 to 4", slowCount, delay)
	}
	f.RequireEqual("the number of proposals", len(refereetest.ListSent[*message.SegmentProposal](f.Cluster)), 0)
}

// A proposal makes every follower encode and send the entries again, which an overloaded cluster cannot afford.
func TestAssignmentsContinueWhileAllFollowersBecomeSlow(t *testing.T) {
	f, _ := startAssigningFixture(t)
	var delay time.Duration
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.SegmentCertificate](m) {
			m.Delay += delay
		}
	}
	for delay = 20 * time.Millisecond; delay <= 900*time.Millisecond; delay += 20 * time.Millisecond {
		if duration := f.measureCertification(); duration < delay {
			t.Fatalf("the certification took %v, expected at least %v", duration, delay)
		}
	}
	f.RequireEqual("the number of proposals", len(refereetest.ListSent[*message.SegmentProposal](f.Cluster)), 0)
}
