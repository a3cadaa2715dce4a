package apiserver

import (
	"cmp"
	"context"
	"sync"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CertificationBackend holds the methods that collect other replicas' signatures.
type CertificationBackend interface {
	// WaitForCertification returns a certified log of at least size entries.
	WaitForCertification(ctx context.Context, size uint64) (*ledger.CertifiedLog, error)
	// WaitForLedgerCertification is WaitForCertification for every entry that a read of the store has reflected. The
	// store can be ahead of the latest view.
	WaitForLedgerCertification(ctx context.Context) error
	// WaitForStoredShares returns once a threshold of members have synced their shares of each recent new key whose
	// record has one of indices, which must be certified. With isRead, it also returns nil after a short time.
	WaitForStoredShares(ctx context.Context, indices []uint64, isRead bool) error
	// ApproveOwners returns the approvals of the protocol.OwnerClaim of each of a tenant's vaults.
	ApproveOwners(ctx context.Context, tenantKey signature.PublicKey, vaultIDs []string) ([][]protocol.Approval, error)
}

// signedView is the checkpoint that was current for a view, with the proofs that callers have asked for.
type signedView struct {
	view       *ledger.View
	checkpoint *record.Checkpoint
	prover     log.Prover
	encoded    []byte
	proofs     sync.Map // From a pinnedCheckpoint to its *keyforgev1.LedgerProof.
}

// certifyPrefix returns a certified checkpoint that covers the first size entries of view.
func (s *server) certifyPrefix(ctx context.Context, view *ledger.View, size uint64) (*signedView, error) {
	if signed := s.certifiedView.Load(); signed != nil && signed.view == view && signed.checkpoint.Size >= size {
		return signed, nil
	}
	var log *ledger.CertifiedLog
	if err := s.limitCertification(ctx, func(ctx context.Context) (err error) {
		log, err = s.Backend.WaitForCertification(ctx, size)
		return err
	}); err != nil {
		return nil, err
	}
	signed := &signedView{view: view, checkpoint: log.GetSigned(), prover: log, encoded: wire.Encode(log.GetSigned())}
	s.certifiedView.Store(signed)
	return signed, nil
}

// certifyExport is certifyPrefix for a file. The resulting view covers the checkpoint, and its authority, which the
// file carries, accepts the signatures.
func (s *server) certifyExport(
	ctx context.Context, view *ledger.View, size uint64,
) (*ledger.View, *record.Checkpoint, error) {
	signed, err := s.certifyPrefix(ctx, view, size)
	if err != nil {
		return nil, nil, err
	}
	latest := s.Backend.GetView()
	if latest.GetAuthority().Number != view.GetAuthority().Number {
		return nil, nil, refusal.New(refusal.NoQuorum, "the administrators replaced a key during the export; repeat it")
	}
	return latest, signed.checkpoint, nil
}

// proveEntry returns the record at index with its inclusion proof for the checkpoint of proof.
func (s *server) proveEntry(proof *keyforgev1.LedgerProof, index uint64) (*keyforgev1.ProvedEntry, error) {
	var checkpoint record.Checkpoint
	if err := wire.Decode(proof.GetCheckpoint(), &checkpoint); err != nil {
		return nil, err
	}
	view := s.Backend.GetView()
	entry, entryErr := view.GetEntry(index)
	inclusion, err := view.ProvePrefixInclusion(checkpoint.Size, index)
	return &keyforgev1.ProvedEntry{Entry: entry, InclusionProof: inclusion}, cmp.Or(entryErr, err)
}

// certifyKeys completes the certificates that are not nil, if pin requires certified records.
func (s *server) certifyKeys(
	ctx context.Context, pin *keyforgev1.Pin, proof *keyforgev1.LedgerProof, certificates ...*keyforgev1.KeyCertificate,
) error {
	var unbound []*keyforgev1.KeyCertificate
	var vaultIDs []string
	for _, certificate := range certificates {
		if certificate == nil || !pin.GetCertified() {
			continue
		}
		owner := log.Owner{Tenant: getCaller(ctx).tenant, VaultID: certificate.GetVaultId()}
		hash, err := s.Backend.GetView().ComputeVaultHash(owner)
		if err == nil {
			certificate.Issue, err = s.proveEntry(proof, certificate.GetLedgerIndex())
		}
		if err != nil {
			return err
		}
		certificate.Record, certificate.Tenant = nil, owner.Tenant
		if pin.GetProveTenant() || hash != protocol.ComputeTenantVaultHash(s.deriveSalt(owner), owner.Tenant, owner.VaultID) {
			unbound, vaultIDs = append(unbound, certificate), append(vaultIDs, owner.VaultID)
		}
	}
	if len(unbound) == 0 {
		return nil
	}
	approvals, err := s.Backend.ApproveOwners(ctx, getCaller(ctx).key, vaultIDs)
	for index, list := range approvals {
		for _, approval := range list {
			unbound[index].OwnerApprovals = append(unbound[index].OwnerApprovals, wire.Encode(&approval))
		}
	}
	return err
}
