package witness_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

func TestWorkerGetsASignedAcknowledgementAndKeepsNoneFromTheReplicas(t *testing.T) {
	const workerIndex = 4 // The fixture records only messages to replicas, so the last one's key stands for a worker's.
	f, piece := newFixture(t, witness.DefaultLimits), mainBranch.buildPiece(0, 1, 2)
	f.HandleRelayedPiece(1, testGenesis.Referees[workerIndex].Key, piece)
	if len(takeMessages[*message.SignedAcknowledgement](f, workerIndex)) > 0 {
		t.Fatal("the acknowledgement has preceded the sync")
	}
	f.loop.Advance(0)
	if !signature.Verify(testGenesis.Operators[0].SigningKey,
		segment.ComputeAcknowledgementDigest(piece.Header.ComputeDigest()),
		takeOnlyMessage[*message.SignedAcknowledgement](f, workerIndex).Signature) {
		t.Error("the acknowledgement has an invalid signature")
	}
	f.requireAcknowledgements()
	f.deliverMessage(2, piece)
	f.requireAcknowledgements(piece)
	f.deliverMessage(2, piece)
	f.requireAcknowledgements()
}
