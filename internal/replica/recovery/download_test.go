package recovery

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

type sendFunc func(signature.PublicKey, message.Message)

func (f sendFunc) Send(to signature.PublicKey, content message.Message) { f(to, content) }

// The first witness claims an endless piece, and the second stops after its first chunk.
func TestLargePieceArrivesInChunksFromTheThirdWitness(t *testing.T) {
	expected := bytes.Repeat([]byte("entry"), message.PieceChunkSize/2)
	keys, witnessKeys := segment.DeriveKeys(protocol.Secret{}), []signature.PublicKey{{0}, {1}, {2}, {3}}
	encoded := keys.Encode(segment.Header{Start: segment.Boundary{Size: 1}, End: segment.Boundary{Size: 2}},
		segment.NewQuorum(len(witnessKeys), 1), witnessKeys,
		wire.Encode(&log.Segment{Start: 1, Entries: []log.Entry{{Record: expected}}}))
	var loop eventloop.Virtual
	var requestCounts [4]int
	r := &Reader{witnessByKey: make(map[signature.PublicKey]*witness), isFinished: true}
	r.options = Options{Keys: keys, Loop: &loop, Sender: sendFunc(func(to signature.PublicKey, sent message.Message) {
		request, piece := sent.(*message.PieceRequest), wire.Encode(encoded.GetPiece(int(to[0])))
		chunk := &message.PieceChunk{PieceRequest: *request, TotalSize: uint32(len(piece)),
			Data: piece[request.Offset:min(int(request.Offset)+message.PieceChunkSize, len(piece))]}
		requestCounts[to[0]]++
		if to[0] == 0 {
			chunk.TotalSize = 1 << 31
		}
		if to[0] != 1 || request.Offset == 0 {
			loop.Schedule(time.Millisecond, func() { r.handlePieceChunk(r.witnessByKey[to], chunk) })
		}
	})}
	s := &storedSegment{header: encoded.Header}
	for _, key := range witnessKeys {
		r.getWitness(key).isConnected = true
		s.holders = append(s.holders, holder{witness: r.getWitness(key)})
	}
	for loop.Now() < 2*retryInterval {
		r.fetchSegment(s, maxDownloadCount)
		loop.Advance(tickInterval)
		for _, w := range r.witnesses {
			r.retryDownloads(w)
		}
	}
	if len(s.entries) != 1 || !bytes.Equal(s.entries[0].Record, expected) || requestCounts != [4]int{1, 3, 3, 0} {
		t.Fatalf("%d entries after %v requests, expected the entry after [1 3 3 0]; error: %v", len(s.entries),
			requestCounts, s.decodingErr)
	}
}
