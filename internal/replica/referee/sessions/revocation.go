package sessions

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
)

// selectCallerKey returns a key of r.callerKeys that is not revoked, or a refusal if all are. The zero key stands for
// the referee itself.
func (m *manager) selectCallerKey(r *request) (key signature.PublicKey, err error) {
	for _, key = range r.callerKeys {
		if err = machine.CheckCertificate(m.GetView().GetRegistry(), key); err == nil {
			break
		}
	}
	return key, err
}

// endRevokedRequests refuses the waiters whose certificate is revoked, and drops the queued requests that only such
// certificates have made. A session that the ledger has opened continues, but has no successor after an abort.
func (m *manager) endRevokedRequests(event machine.Committed) {
	if !event.HasRevocation() {
		return
	}
	registry := m.GetView().GetRegistry()
	var revoked []*machine.KeyRequest
	for submitted := range m.waiters {
		if machine.CheckCertificate(registry, submitted.TenantKey) != nil {
			revoked = append(revoked, submitted)
		}
	}
	slices.SortFunc(revoked, func(a, b *machine.KeyRequest) int {
		return cmp.Compare(m.waiters[a].sequence, m.waiters[b].sequence)
	})
	m.RecordMetric(refusedRequestsMetric, len(revoked))
	for _, submitted := range revoked {
		m.cancelRequest(machine.KeyCanceled{KeyRequest: submitted})
		m.Respond(submitted.Done, machine.CheckCertificate(registry, submitted.TenantKey))
	}
	for _, r := range m.listRequests() {
		if _, err := m.selectCallerKey(r); err != nil {
			m.finishIfQueued(r, err)
		}
	}
}
