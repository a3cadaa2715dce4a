package witness_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// deliverWithProof also answers the witness's requests for a consistency proof.
func (f *fixture) deliverWithProof(replica int, piece *message.SegmentPiece) {
	f.deliverMessage(replica, piece)
	for _, request := range takeMessages[*message.ConsistencyRequest](f, replica) {
		f.deliverMessage(replica, mainBranch.proveConsistency(request))
	}
}

// startWithForgottenSegments returns a witness that has deleted its first pieces, and stores more than it remembers.
func startWithForgottenSegments(t *testing.T) (f *fixture, pieces []*message.SegmentPiece) {
	f = newFixture(t, witness.Limits{MaxSize: 640 << 10, FileSize: 4 << 10})
	f.respondWithLedgerSize(0, 1)
	for start := range uint64(700) {
		pieces = append(pieces, mainBranch.buildPiece(0, start+1, start+2))
		f.deliverMessage(0, pieces[start])
	}
	f.requireAcknowledgements(pieces...)
	if index := f.GetStatus().FirstPosition.Index; index < 10 || index > 180 {
		t.Fatalf("the first position has index %d, expected 10 to 180", index)
	}
	return f, pieces
}

func TestRepetitionsByOneReplicaDisplaceNoPiece(t *testing.T) {
	for _, restartsWitness := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsWitness=", restartsWitness), func(t *testing.T) {
			f, pieces := startWithForgottenSegments(t)
			first, maxDisplacedCount := f.GetStatus().FirstPosition.Index, uint64(0)
			if restartsWitness {
				f.restartWitness()
				maxDisplacedCount = 20 // The pieces of the last four files are stored once more.
			}
			for range 2 {
				for _, piece := range pieces {
					f.deliverWithProof(1, piece)
				}
			}
			if index := f.GetStatus().FirstPosition.Index; index > first+maxDisplacedCount {
				t.Errorf("the first position has moved from index %d to %d, expected by at most %d", first, index,
					maxDisplacedCount)
			}
			takeMessages[*message.SegmentAcknowledgement](f, 0)
			next := mainBranch.buildPiece(0, 701, 702)
			f.deliverMessage(0, next)
			f.requireAcknowledgements(next)
		})
	}
}

func TestOldRangeIsStoredAndAcknowledgedOnceTwoReplicasSendOne(t *testing.T) {
	f, _ := startWithForgottenSegments(t)
	first, second := mainBranch.buildPiece(0, 150, 153), mainBranch.buildPiece(0, 150, 155)
	for range 2 {
		f.deliverWithProof(0, first)
	}
	f.requireAcknowledgements()
	f.deliverWithProof(1, second)
	f.requireAcknowledgements(first, second)
	if listed := f.listHeaders(0, 0); !listed.containsHeader(&first.Header.Header) ||
		!listed.containsHeader(&second.Header.Header) {
		t.Error("the store lacks an acknowledged piece")
	}
	recovered := mainBranch.buildPiece(1, 2, 3) // A recovery witnesses old entries again, in its own term.
	f.deliverAfterLeaseWait(recovered)
	f.requireAcknowledgements(recovered)
}
