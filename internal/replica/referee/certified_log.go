package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// RequestCertification is machine.Scope.RequestCertification for callers outside the state machines.
func (n *Node) RequestCertification(size uint64, quorum int, done func(*ledger.CertifiedLog, error)) {
	if n.isStopped {
		done(nil, refusal.New(refusal.NoQuorum, "the replica is stopping"))
		return
	}
	n.router.DeliverEvent(machine.CertificationRequested{Size: size, Quorum: quorum, Done: done})
}

// ApproveOwners passes done the approvals of the protocol.OwnerClaim of each vault, or a *refusal.Error.
func (n *Node) ApproveOwners(
	tenantKey signature.PublicKey, vaultIDs []string, done func([][]protocol.Approval, error),
) {
	n.router.DeliverEvent(certification.OwnerRequest{TenantKey: tenantKey, VaultIDs: vaultIDs, Done: done})
}
