package replication

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func FuzzDecodeMessage(f *testing.F) {
	entries := []entry{{term: 2, data: []byte("command")}}
	for _, content := range []body{
		&raftMessage{messageType: 3, term: 2, entries: entries}, &announcement{phase: phaseRunning},
		&pollRequest{id: 1}, &pollResponse{id: 1, last: genesisEntryID},
		&logRequest{id: 1, target: genesisEntryID}, &logResponse{id: 1, entries: entries},
		&probe{sendTime: 1}, &probeResponse{}, &exclusionReport{}, &summaryRequest{}, &summaryResponse{},
		&rebuildRequest{id: 1, payload: countKey}, &rebuildResponse{id: 1}, &failureReport{hasFailed: true},
		&bootClaim{replica: 1}, &stateRequest{id: 1}, &stateChunk{id: 1, pairs: pairList{{countKey, []byte{1}}}},
	} {
		f.Add((&envelope{body: content}).encode())
	}
	f.Add((&envelope{body: &announcement{}, incarnationsVersion: 1, incarnations: &incarnationTable{}}).encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		var e envelope
		if wire.Decode(input, &e) == nil && !bytes.Equal(e.encode(), input) {
			t.Fatalf("%x decodes and encodes to %x", input, e.encode())
		}
	})
}
