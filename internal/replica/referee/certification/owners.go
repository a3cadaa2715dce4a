package certification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// OwnerRequest asks for protocol.OwnerQuorum approvals of the protocol.OwnerClaim of each of a tenant's vaults.
type OwnerRequest struct {
	TenantKey signature.PublicKey
	VaultIDs  []string
	Done      func([][]protocol.Approval, error)
}

type ownerApprover struct {
	*Context
	pending map[uint64]OwnerRequest
	lastID  uint64
}

// StartOwnerApprover starts the machine by which every replica vouches for the owners of vaults.
func StartOwnerApprover(c *Context) {
	a := &ownerApprover{Context: c, pending: make(map[uint64]OwnerRequest)}
	machine.HandleEvent(c, func(request OwnerRequest) {
		a.lastID++
		a.pending[a.lastID] = request
		a.sendRequest(a.lastID, c.Now()+requestTimeout)
	})
	machine.HandleMessage(c, machine.RoleReplica, a.handleRequest)
	machine.HandleMessage(c, machine.RoleReplica, a.handleResponse)
}

func (a *ownerApprover) sendRequest(id uint64, deadline time.Duration) {
	switch request, isPending := a.pending[id]; {
	case !isPending:
	case a.Now() >= deadline:
		a.finishRequest(id, nil, refusal.New(refusal.NoQuorum, "no other replica confirmed the vault's owner within %v",
			requestTimeout))
	default:
		sendToPeers(a.Context, &message.OwnerRequest{ID: id, TenantKey: request.TenantKey, VaultIDs: request.VaultIDs})
		a.Schedule(retryInterval, func() { a.sendRequest(id, deadline) })
	}
}

func (a *ownerApprover) finishRequest(id uint64, approvals [][]protocol.Approval, err error) {
	if request, isPending := a.pending[id]; isPending {
		delete(a.pending, id)
		a.Defer(func() { request.Done(approvals, err) })
	}
}

// computeDigests takes the tenant and the salts from the replica's own ledger and secret. It is safe outside the loop.
func (a *ownerApprover) computeDigests(tenantKey signature.PublicKey, vaultIDs []string) (digests []protocol.Digest) {
	tenant := a.GetView().GetRegistry().FindTenantByKey(tenantKey)
	if tenant == nil {
		return nil
	}
	for _, vaultID := range vaultIDs {
		claim := protocol.OwnerClaim{TenantKey: tenantKey, Tenant: tenant.Name, VaultID: vaultID,
			Salt: protocol.DeriveVaultSalt(a.VaultHashKey, tenant.Name, vaultID)}
		digests = append(digests, claim.ComputeDigest(a.Genesis.ClusterID))
	}
	return digests
}

func (a *ownerApprover) handleRequest(from machine.Peer, request *message.OwnerRequest) {
	response := &message.OwnerResponse{ID: request.ID}
	a.Offload(func() {
		for _, digest := range a.computeDigests(request.TenantKey, request.VaultIDs) {
			response.Signatures = append(response.Signatures, a.SigningKey.Sign(digest))
		}
	}, func() { a.Send(from.Key, response) })
}

func (a *ownerApprover) handleResponse(from machine.Peer, response *message.OwnerResponse) {
	request, isPending := a.pending[response.ID]
	if !isPending || len(response.Signatures) != len(request.VaultIDs) || from.Index == a.ReplicaIndex {
		return
	}
	authority := a.GetView().GetAuthority()
	var approvals [][]protocol.Approval
	a.Offload(func() {
		for index, digest := range a.computeDigests(request.TenantKey, request.VaultIDs) {
			var signatures quorum.SignatureCollector
			approval := protocol.Approval{Signer: uint8(from.Index), Signature: response.Signatures[index]}
			isValid := signatures.AddSignature(authority, struct{}{}, digest, approval)
			if !isValid {
				return
			}
			signatures.AddOwnSignature(struct{}{}, digest,
				protocol.Approval{Signer: uint8(a.ReplicaIndex), Signature: a.SigningKey.Sign(digest)})
			approvals = append(approvals, signatures.ListApprovals(digest))
		}
	}, func() {
		if len(approvals) == len(request.VaultIDs) {
			a.finishRequest(response.ID, approvals, nil)
		}
	})
}
