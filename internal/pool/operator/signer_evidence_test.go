package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestEvidenceAgainstASignerOutlastsACrashUntilItsVerdict(t *testing.T) {
	f := newFixture(t)
	culprit := f.cluster.Genesis.Operators[2].SigningKey
	p := f.startProcess(kvtest.NewMemory())
	p.signer.RestoreAccusation(&message.SigningEvidenceSubmission{Evidence: protocol.SigningEvidence{SigningKey: culprit}})
	for _, expectsSubmission := range []bool{true, false} {
		f.loop.Advance(10 * time.Second)
		p = f.startProcess(p.crashProcess(0))
		f.received = nil
		f.loop.Advance(time.Second)
		if count := len(listReceived[*message.SigningEvidenceSubmission](f)); count > 0 != expectsSubmission {
			t.Fatalf("the restarted operator has sent %d submissions, expected any: %t", count, expectsSubmission)
		}
		p.retention.insertRemoval(removal{signingKey: culprit})
	}
}
