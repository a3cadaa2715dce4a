package refereed

import (
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// traceCreate records the start of a request under the ID of the vault's first session. It returns a replacement for
// done that also records when the key is certified. It must be called inside the loop.
func (b *backend) traceCreate(owner log.Owner, done func(error)) func(error) {
	if !b.recorder.IsActive() {
		return done
	}
	vaultHash, _ := b.GetView().ComputeVaultHash(owner) // The request then fails in the same way.
	sessionID := protocol.DeriveSessionID(vaultHash, 0, 0)
	b.recorder.RecordEvent(tracing.EventRequested, sessionID)
	return func(err error) {
		done(err)
		if err != nil {
			return
		}
		b.node.RequestCertification(b.GetView().Size, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) {
			if err == nil {
				b.recorder.RecordEvent(tracing.EventCertified, sessionID)
			}
		})
	}
}
