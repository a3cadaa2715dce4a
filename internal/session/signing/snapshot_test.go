package signing

import (
	"bytes"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// A process that resumes from a memory snapshot repeats the output of its random source. That is a limit in
// docs/security.md.
func TestSignerThatResumesFromAMemorySnapshotReusesANonce(t *testing.T) {
	var nonces, partials [2][]byte
	for index := range nonces {
		f := newSignerFixture(t)
		f.config.Random = protocoltest.NewRandom("snapshot")
		f.requireResult(errors.Join(f.requestNonce(), f.requestPartial(0)), "", 2)
		nonces[index] = f.sent[0].(*message.NonceResponse).Nonce.Points
		partials[index] = f.sent[1].(*message.PartialResponse).Partial.Value[:]
	}
	if !bytes.Equal(nonces[0], nonces[1]) || bytes.Equal(partials[0], partials[1]) {
		t.Fatalf("the nonces are %x and the partial signatures %x, expected one nonce and two signatures", nonces, partials)
	}
}
