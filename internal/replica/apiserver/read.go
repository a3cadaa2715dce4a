package apiserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	barrierTimeout = 2 * time.Second
	// maxCachedProofAge is the most entries by which the pin of a cached proof is behind its view.
	maxCachedProofAge = 1024
	defaultPageSize   = 100
	maxPageSize       = 500
)

// waitForRaftBarrier is waitForReadBarrier that needs no witnesses, for the calls that end a thief's access. Those
// must be committed before the witnesses return, also by replicas that have restarted. A recovery may replace the
// ledger, so their results and final refusals still wait for its certification.
func (s *server) waitForRaftBarrier(ctx context.Context) error {
	err := s.waitForReadBarrier(ctx)
	if _, hasQuorum := errors.AsType[refusal.AfterQuorum](err); hasQuorum && !errors.Is(err, refusal.ErrRecoveryPending) {
		return nil
	}
	return err
}

func (s *server) waitForReadBarrier(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, barrierTimeout))
	defer cancel()
	err := s.Backend.WaitForReadBarrier(limited)
	if errors.Is(err, refusal.ErrNotLeader) || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return s.newQuorumRefusal(fmt.Errorf("%w, so this replica cannot confirm that its state is current", errNoLeader))
	}
	if err == nil {
		recordPassedBarrier(ctx)
	}
	return err
}

// readView returns a view that holds every record that was committed before the call. They may be uncertified.
func (s *server) readView(ctx context.Context) (*ledger.View, error) {
	if err := s.waitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	return s.getAuthorizedView(ctx)
}

// readLedger is readView with the proof of the whole view for pin.
func (s *server) readLedger(ctx context.Context, pin *keyforgev1.Pin) (*ledger.View, *keyforgev1.LedgerProof, error) {
	view, err := s.readView(ctx)
	if err != nil {
		return nil, nil, err
	}
	proof, err := s.provePrefix(ctx, view, view.Size, pin)
	return view, proof, err
}

// getAuthorizedView checks the caller's rights again, in the latest view.
func (s *server) getAuthorizedView(ctx context.Context) (*ledger.View, error) {
	view, origin := s.Backend.GetView(), getCaller(ctx)
	if err := s.resolveCaller(&origin, view); err != nil {
		return nil, err
	}
	if tenant := getCaller(ctx).tenant; tenant != "" && origin.tenant != tenant {
		return nil, refusal.New(refusal.Unauthenticated, "the certificate of tenant %s is revoked", tenant)
	}
	return view, nil
}

// vaultRead is the result of readLocalVaults.
type vaultRead struct {
	view   *ledger.View
	vaults []*state.Vault
	proof  *keyforgev1.LedgerProof
}

// readVaults is a linearizable read of the caller's vaults, issued or not.
func (s *server) readVaults(ctx context.Context, pin *keyforgev1.Pin, owners ...log.Owner) (vaultRead, error) {
	if err := s.waitForReadBarrier(ctx); err != nil {
		return vaultRead{}, err
	}
	return s.readLocalVaults(ctx, pin, owners...)
}

// readLocalVaults is readVaults for a replica that is known to be current. The proof covers the pin and the records
// that the vaults show. Under load, a checkpoint of the whole view would cost a sync and a round of signatures.
func (s *server) readLocalVaults(
	ctx context.Context, pin *keyforgev1.Pin, owners ...log.Owner,
) (read vaultRead, err error) {
	if read.view, err = s.getAuthorizedView(ctx); err != nil {
		return read, err
	}
	read.vaults = make([]*state.Vault, len(owners))
	for index, owner := range owners {
		if read.vaults[index], err = read.view.GetOwnedVault(owner); err != nil {
			return read, err
		}
	}
	read.proof, err = s.proveVaults(ctx, read.view, pin, read.vaults...)
	return read, err
}

// proveVaults is provePrefix for the records that a description of vaults shows. It then waits for their shares.
func (s *server) proveVaults(
	ctx context.Context, view *ledger.View, pin *keyforgev1.Pin, vaults ...*state.Vault,
) (*keyforgev1.LedgerProof, error) {
	proof, err := s.provePrefix(ctx, view, findShownSize(view, vaults...), pin)
	if err != nil {
		return nil, err
	}
	return proof, s.waitForVaultShares(ctx, view, true, vaults...)
}

// findShownSize returns a ledger size that includes every record that a description of vaults shows. A vault's closing
// can be ahead of view.
func findShownSize(view *ledger.View, vaults ...*state.Vault) (size uint64) {
	for _, vault := range vaults {
		if !vault.IsIssued() || view.Registry.IsClosingCanceled(&vault.Closing) {
			size = max(size, view.Size)
		}
		if vault.IsIssued() {
			size = max(size, vault.GetCurrentGeneration().IssueIndex+1, vault.Closing.ChangeIndex+1)
		}
	}
	return size
}

// provePrefix waits until size entries are certified, and returns the proof of a checkpoint that covers them and pin,
// or nil for a nil pin. The view must be current, or a newer pin would be reported as lost data.
func (s *server) provePrefix(
	ctx context.Context, view *ledger.View, size uint64, pin *keyforgev1.Pin,
) (*keyforgev1.LedgerProof, error) {
	pinned, err := parsePin(pin)
	if err != nil {
		return nil, err
	}
	signed, err := s.certifyPrefix(ctx, view, max(size, min(pinned.size, view.Size), 1))
	if err != nil || pin == nil {
		return nil, err
	}
	if cached, found := signed.proofs.Load(pinned); found {
		return cached.(*keyforgev1.LedgerProof), nil
	}
	proof := &keyforgev1.LedgerProof{Checkpoint: signed.encoded}
	if proof.ConsistencyProof, err = proveExtension(signed.prover, signed.checkpoint, pinned); err != nil {
		return nil, err
	}
	// Clients pin recent sizes, so caching only those bounds the map.
	if signed.checkpoint.Size-pinned.size < maxCachedProofAge {
		signed.proofs.Store(pinned, proof)
	}
	return proof, nil
}

// checkPin returns a view that extends pin. It waits for a read barrier only if the local ledger is shorter than pin.
func (s *server) checkPin(ctx context.Context, pin *keyforgev1.Pin) (*ledger.View, error) {
	pinned, err := parsePin(pin)
	if err == nil && pinned.size > s.Backend.GetView().Size {
		err = s.waitForReadBarrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	view := s.Backend.GetView()
	_, err = proveExtension(view, view.ComputeCheckpoint(), pinned)
	return view, err
}

// pinnedCheckpoint is a validated Pin. The zero value pins nothing.
type pinnedCheckpoint struct {
	size uint64
	root protocol.Digest
}

func parsePin(pin *keyforgev1.Pin) (pinned pinnedCheckpoint, err error) {
	if pin.GetSize() == 0 {
		return pinned, nil
	}
	if len(pin.GetRoot()) != len(pinned.root) {
		return pinned, refusal.New(refusal.InvalidArgument, "pin.root has %d bytes, expected %d", len(pin.GetRoot()),
			len(pinned.root))
	}
	return pinnedCheckpoint{pin.GetSize(), protocol.Digest(pin.GetRoot())}, nil
}

// proveExtension returns the consistency proof from pinned to prover's checkpoint, or a refusal.
func proveExtension(
	prover log.Prover, checkpoint *record.Checkpoint, pinned pinnedCheckpoint,
) (record.Proof, error) {
	if pinned.size == 0 {
		return nil, nil
	}
	if pinned.size <= checkpoint.Size {
		proof, err := prover.ProveConsistency(pinned.size)
		if err != nil || checkpoint.VerifyConsistency(&record.Checkpoint{Size: pinned.size, Root: pinned.root},
			proof) == nil {
			return proof, err
		}
	}
	return nil, refusal.New(refusal.LedgerBehind,
		"the ledger of %d entries does not extend the %d that this client has seen: the referee was restored from a stale "+
			"backup", checkpoint.Size, pinned.size)
}

func parsePageSize(requested uint32) (int, error) {
	if requested > maxPageSize {
		return 0, refusal.New(refusal.InvalidArgument, "page_size is %d, expected at most %d", requested, maxPageSize)
	}
	if requested == 0 {
		return defaultPageSize, nil
	}
	return int(requested), nil
}

// convertNotFound turns ledger.ErrNotFound into a refusal with this message.
func convertNotFound(err error, format string, arguments ...any) error {
	if errors.Is(err, ledger.ErrPruned) {
		return refusal.New(refusal.NotFound, "that generation is superseded and pruned, so only the archive has it")
	}
	if errors.Is(err, ledger.ErrNotFound) {
		return refusal.New(refusal.NotFound, format, arguments...)
	}
	return err
}
