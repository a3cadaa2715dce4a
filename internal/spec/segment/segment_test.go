package segment_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var (
	testKeys   = segment.DeriveKeys(protocol.Secret{1})
	testHeader = segment.Header{ClusterID: protocol.ClusterID{2}, Term: 3, Start: segment.Boundary{Size: 4},
		End: segment.Boundary{Size: 5}}
)

func generatePlaintext(size int) []byte {
	plaintext := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(plaintext)
	return plaintext
}

func encodeSegment(quorum segment.Quorum, plaintext []byte) *segment.Encoded {
	witnessKeys := make([]signature.PublicKey, quorum.WitnessCount)
	for index := range witnessKeys {
		witnessKeys[index][0] = byte(index)
	}
	return testKeys.Encode(testHeader, quorum, witnessKeys, plaintext)
}

func TestQuorumsOfTypicalSets(t *testing.T) {
	for witnessCount, expected := range map[int][4]int{
		1: {0, 1, 1, 1}, 31: {10, 21, 1, 21}, 40: {10, 26, 3, 25}, 63: {10, 37, 9, 37},
	} {
		q := segment.NewQuorum(witnessCount, 10)
		if [4]int{q.FaultCount, q.AcknowledgementCount, q.DataPieceCount, q.DenialCount} != expected {
			t.Errorf("the quorum is %+v, expected f, W, k and X of %v", q, expected)
		}
	}
}

func TestEveryQuorumIsSafeAndLive(t *testing.T) {
	for n := 1; n <= segment.MaxWitnessCount; n++ {
		for maxFaultCount := range protocol.MaxCommitteeSize {
			q := segment.NewQuorum(n, maxFaultCount)
			f, w := q.FaultCount, q.AcknowledgementCount
			for property, holds := range map[string]bool{
				"two quorums share a correct witness":     2*w-n > f,
				"correct witnesses form a quorum":         w <= n-f,
				"no acknowledged segment is excluded":     q.DenialCount > n-w+f,
				"correct witnesses can exclude a segment": q.DenialCount <= n-f,
				"pieces survive f liars and f absences":   q.DataPieceCount >= 1 && q.DataPieceCount <= w-2*f,
			} {
				if !holds {
					t.Errorf("%+v violates: %s", q, property)
				}
			}
		}
	}
}

func TestAnyDataPieceCountOfPiecesDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for witnessCount := 1; witnessCount <= segment.MaxWitnessCount; witnessCount++ {
		for _, maxFaultCount := range []int{0, 10} {
			quorum, plaintext := segment.NewQuorum(witnessCount, maxFaultCount), generatePlaintext(1+random.IntN(3000))
			encoded := encodeSegment(quorum, plaintext)
			var pieces []*segment.Piece
			for _, index := range random.Perm(witnessCount) {
				piece := new(segment.Piece)
				if err := errors.Join(wire.Decode(wire.Encode(encoded.GetPiece(index)), piece),
					encoded.Header.VerifyPiece(piece)); err != nil {
					t.Fatalf("%+v: %v", quorum, err)
				}
				pieces = append(pieces, piece)
			}
			pieces = pieces[:quorum.DataPieceCount]
			if decoded, err := testKeys.Decode(&encoded.Header, pieces); err != nil || !bytes.Equal(decoded, plaintext) {
				t.Fatalf("%+v: the plaintext differs, with the error %v", quorum, err)
			}
			repeated := append(pieces[1:len(pieces):len(pieces)], pieces[1:]...)
			if _, err := testKeys.Decode(&encoded.Header, repeated); !errors.Is(err, segment.ErrTooFewPieces) {
				t.Fatalf("%+v: one piece fewer gave the error %v, expected ErrTooFewPieces", quorum, err)
			}
		}
	}
}

// Witnesses store pieces across releases, and replicas on different CPUs must compute the same ones.
func TestEncodingIsStable(t *testing.T) {
	for witnessCount, expected := range map[int]string{
		31: "a021cac6013a0959a1ce8cfc8f2ba099584cb1cccf73f976ed27de8aa6cc59cf",
		63: "b9442538aaa4f8a7eb35e52611b03dff8283db07117abb779b5d9eed87362fb6",
	} {
		encoded := encodeSegment(segment.NewQuorum(witnessCount, 10), generatePlaintext(100_000))
		if digest := encoded.Header.ComputeDigest().String(); digest != expected {
			t.Errorf("the digest for %d witnesses is %s, expected %s", witnessCount, digest, expected)
		}
	}
}

func TestPiecesHideThePlaintext(t *testing.T) {
	plaintext := bytes.Repeat([]byte("vault-id"), 100)
	encoded := encodeSegment(segment.NewQuorum(31, 10), plaintext)
	pieces := []*segment.Piece{encoded.GetPiece(0)}
	if bytes.Contains(pieces[0].Data, []byte("vault-id")) {
		t.Error("the piece contains the plaintext")
	}
	if _, err := segment.DeriveKeys(protocol.Secret{9}).Decode(&encoded.Header, pieces); err == nil ||
		!strings.Contains(err.Error(), "does not decrypt") {
		t.Errorf("another secret gave the error %v, expected a failed decryption", err)
	}
}

func TestInvalidPiecesAreRefusedAndIgnored(t *testing.T) {
	quorum, plaintext := segment.NewQuorum(40, 10), generatePlaintext(segment.MaxPlaintextSize)
	encoded := encodeSegment(quorum, plaintext)
	var pieces []*segment.Piece
	for name, corrupt := range map[string]func(*segment.Piece){
		"another index":      func(p *segment.Piece) { p.Index++ },
		"index out of range": func(p *segment.Piece) { p.Index = 200 },
		"another witness":    func(p *segment.Piece) { p.WitnessKey[0]++ },
		"other data":         func(p *segment.Piece) { p.Data = encoded.GetPiece(8).Data },
		"short data":         func(p *segment.Piece) { p.Data = p.Data[1:] },
		"short path":         func(p *segment.Piece) { p.Path = p.Path[1:] },
	} {
		piece := encoded.GetPiece(7)
		corrupt(piece)
		if encoded.Header.VerifyPiece(piece) == nil {
			t.Errorf("a piece with %s is valid", name)
		}
		pieces = append(pieces, piece)
	}
	pieces = append(pieces, encoded.GetPiece(7), encoded.GetPiece(8), encoded.GetPiece(39))
	if decoded, err := testKeys.Decode(&encoded.Header, pieces); err != nil || !bytes.Equal(decoded, plaintext) {
		t.Errorf("the plaintext differs, with the error %v", err)
	}
}

func TestHeadersNeedTwoReplicasAndValidNumbers(t *testing.T) {
	genesis := &protocol.Genesis{ClusterID: testHeader.ClusterID}
	var keys []*signature.PrivateKey
	for index := range byte(protocol.RefereeCount) {
		keys = append(keys, signature.NewPrivateKey([32]byte{index}))
		genesis.Referees = append(genesis.Referees, protocol.Party{Key: keys[index].GetPublicKey()})
	}
	valid := encodeSegment(segment.NewQuorum(63, 10), []byte{1}).Header
	verifyHeader := func(modify func(*segment.Header), signers ...uint8) error {
		signed := segment.SignedHeader{Header: valid}
		modify(&signed.Header)
		for _, signer := range signers {
			signed.Approvals = append(signed.Approvals,
				protocol.Approval{Signer: signer, Signature: keys[signer].Sign(signed.ComputeDigest())})
		}
		var decoded segment.SignedHeader
		if err := wire.Decode(wire.Encode(&signed), &decoded); err != nil {
			t.Fatal(err)
		}
		return decoded.Verify(genesis.GetAuthority())
	}
	keepHeader := func(*segment.Header) {}
	if err := verifyHeader(keepHeader, 1, 3); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"one signer":        verifyHeader(keepHeader, 1),
		"a repeated signer": verifyHeader(keepHeader, 1, 1),
		"another cluster":   verifyHeader(func(h *segment.Header) { h.ClusterID[0]++ }, 1, 3),
		"no entries":        verifyHeader(func(h *segment.Header) { h.End = h.Start }, 1, 3),
		"the genesis":       verifyHeader(func(h *segment.Header) { h.Start.Size = 0 }, 1, 3),
		"no data pieces":    verifyHeader(func(h *segment.Header) { h.DataPieceCount = 0 }, 1, 3),
		"too many pieces":   verifyHeader(func(h *segment.Header) { h.PieceCount = 64 }, 1, 3),
		"too many bytes":    verifyHeader(func(h *segment.Header) { h.PlaintextSize = segment.MaxPlaintextSize + 1 }, 1, 3),
	} {
		if err == nil {
			t.Errorf("a header with %s is valid", name)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	for _, witnessCount := range []int{31, 40, 63} {
		for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("witnesses=%d/bytes=%d", witnessCount, size), func(b *testing.B) {
				quorum, plaintext := segment.NewQuorum(witnessCount, 10), generatePlaintext(size)
				b.SetBytes(int64(size))
				for b.Loop() {
					encodeSegment(quorum, plaintext)
				}
			})
		}
	}
}
