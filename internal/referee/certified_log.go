package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

// RequestCertification is machine.Context.RequestCertification for callers outside the state machines.
func (n *Node) RequestCertification(size uint64, quorum int, done func(*ledger.CertifiedLog, error)) {
	if n.isStopped {
		done(nil, refusal.New(refusal.NoQuorum, "the replica is stopping"))
		return
	}
	n.router.DeliverEvent(machine.CertificationRequested{Size: size, Quorum: quorum, Done: done})
}
