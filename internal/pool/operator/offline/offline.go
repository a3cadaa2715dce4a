// Package offline derives an operator's shares from its key file and a ledger export, without any running node.
package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Options are the inputs of RecoverShares.
type Options struct {
	Genesis *protocol.Genesis
	Keys    *identity.KeyFile
	// Export is the output of `keyforge ledger export`.
	Export io.Reader
	// Scratch is an empty store for the replayed ledger. It receives no secret.
	Scratch kv.Store
	// PublicKeys selects keys. If it is empty, all of the operator's keys are selected, also those of closed vaults.
	PublicKeys [][]byte
	// OnShare receives the share of each selected key's current generation.
	OnShare func(control.Share) error
	// OnFailure receives each selected key whose share cannot be derived.
	OnFailure func(publicKey []byte, cause error)
}

type recovery struct {
	Options
	view     *ledger.View
	keyrings map[uint32]*protocol.Keyring
	// undecrypted maps the issue index of each share that needs recovery data to its open index.
	undecrypted map[uint64]uint64
}

// RecoverShares replays the export, checks it against its signed checkpoint, and checks each share against the
// recorded commitments.
func RecoverShares(ctx context.Context, options Options) error {
	reader, err := export.NewLedgerReader(options.Export)
	if err != nil {
		return err
	}
	r := &recovery{Options: options, keyrings: make(map[uint32]*protocol.Keyring), undecrypted: make(map[uint64]uint64)}
	if r.view, err = replayLedger(ctx, options, reader); err != nil {
		return err
	}
	for _, epoch := range r.Keys.Epochs {
		r.keyrings[epoch.Epoch] = protocol.NewKeyring(r.Genesis.ClusterID, r.Keys.SigningKey, epoch.Epoch, epoch.Secret)
	}
	if err := r.deriveSelected(ctx); err != nil {
		return err
	}
	if err := reader.ScanRecoveryData(r.view, func(issueIndex uint64, data *protocol.RecoveryData) error {
		openIndex, isNeeded := r.undecrypted[issueIndex]
		delete(r.undecrypted, issueIndex)
		if !isNeeded {
			return nil
		}
		return r.deriveShare(ctx, openIndex, data)
	}); err != nil {
		return err
	}
	for _, issueIndex := range slices.Sorted(maps.Keys(r.undecrypted)) {
		keyRecord, err := r.view.GetKeyRecord(issueIndex)
		if err != nil {
			return err
		}
		r.OnFailure(keyRecord.PublicKey, fmt.Errorf("%w; export the ledger with --recovery-data",
			protocol.ErrShareNeedsRecoveryData))
	}
	return nil
}

func replayLedger(ctx context.Context, options Options, reader *export.LedgerReader) (*ledger.View, error) {
	replayed, err := ledger.Load(options.Scratch, options.Genesis)
	if err != nil {
		return nil, err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(2 * runtime.GOMAXPROCS(0))
	for index := range reader.Checkpoint.Size {
		entry, err := reader.ReadEntry()
		if err == nil && index > 0 { // The root covers the genesis record.
			err = replayEntry(replayed, options.Scratch, entry, checks)
		}
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return nil, cmp.Or(checks.Wait(), fmt.Errorf("ledger index %d: %w", index, err))
		}
	}
	if err := checks.Wait(); err != nil {
		return nil, err
	}
	replayed.Publish()
	view := replayed.GetView()
	if root := view.ComputeCheckpoint().Root; root != reader.Checkpoint.Root {
		return nil, fmt.Errorf("the entries have the Merkle root %s, the checkpoint has %s; check the genesis file", root,
			reader.Checkpoint.Root)
	}
	_, err = validity.VerifyCheckpoint(view, &reader.Checkpoint)
	return view, cmp.Or(err, view.CheckStubs())
}

func replayEntry(replayed *ledger.Ledger, store kv.Store, entry []byte, checks *errgroup.Group) error {
	var decoded record.Record
	if err := wire.Decode(entry, &decoded); err != nil {
		return err
	}
	batch := store.NewBatch()
	defer batch.Close()
	result, err := replayed.Replay(batch, decoded, checks.Go)
	if err := cmp.Or(err, result.Rejection); err != nil {
		return err
	}
	return batch.Commit(kv.NoSync)
}

func (r *recovery) deriveSelected(ctx context.Context) error {
	operator := r.view.Registry.FindOperatorByKey(r.Keys.SigningKey.GetPublicKey())
	if operator == nil {
		return fmt.Errorf("the ledger has no operator with the key file's signing key %s", r.Keys.SigningKey.GetPublicKey())
	}
	for _, publicKey := range r.PublicKeys {
		vault, err := r.view.SearchVault(publicKey)
		if err != nil {
			r.OnFailure(publicKey, err)
		} else if err := r.deriveShare(ctx, vault.GetCurrentGeneration().OpenIndex, nil); err != nil {
			return err
		}
	}
	for start := uint64(0); len(r.PublicKeys) == 0 && start < r.view.Size; {
		page, err := r.view.ListOperatorClosedSessions(operator.ID, start, state.MaxScanRowCount)
		for _, closed := range page.ClosedSessions {
			if err == nil {
				err = r.deriveLastGeneration(ctx, closed, operator.ID)
			}
		}
		start = page.NextIndex
		if err != nil {
			return err
		}
	}
	return nil
}

// deriveLastGeneration reports the operator's share of closed, if that is the last generation of its key. It skips a
// closed vault whose epoch is not in the key file, because erasures do not wait for such a vault.
func (r *recovery) deriveLastGeneration(
	ctx context.Context, closed *state.ClosedSession, operator protocol.OperatorID,
) error {
	index := state.FindMember(closed.Members, operator)
	if index == 0 || !closed.State.IsIssued() {
		return nil
	}
	if !closed.IsCurrent() {
		if r.keyrings[closed.Members[index-1].Epoch] == nil {
			return nil
		}
		successor, err := r.view.GetRecord(closed.SupersededIndex)
		if err != nil {
			return err
		}
		if _, isClosing := successor.Body.(*record.AdvanceClosing); !isClosing {
			return nil
		}
	}
	return r.deriveShare(ctx, closed.OpenIndex, nil)
}

// deriveShare reports the share of one session. If data is nil, it postpones a share that needs recovery data.
func (r *recovery) deriveShare(ctx context.Context, openIndex uint64, data *protocol.RecoveryData) error {
	outcome, err := r.view.GetOutcome(openIndex)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	var share group.Scalar
	receiver, err := r.createReceiver(&outcome.Descriptor)
	if err == nil && data == nil {
		share, err = receiver.DeriveShare(outcome.Record)
	} else if err == nil {
		share, err = receiver.RecoverShare(ctx, outcome.Record, data)
	}
	switch {
	case err == nil:
		return r.OnShare(control.Share{PublicKey: outcome.Record.PublicKey, Curve: outcome.Descriptor.Curve,
			Generation: outcome.Descriptor.Generation, LedgerIndex: outcome.LedgerIndex, Index: int(receiver.Index),
			Share: share.Append(nil), Pin: outcome.Descriptor.Pin})
	case errors.Is(err, protocol.ErrShareNeedsRecoveryData):
		r.undecrypted[outcome.LedgerIndex] = openIndex
	default:
		r.OnFailure(outcome.Record.PublicKey, err)
	}
	return nil
}

func (r *recovery) createReceiver(descriptor *protocol.Descriptor) (*protocol.Receiver, error) {
	index := protocol.FindIndex(descriptor.Members, r.Keys.SigningKey.GetPublicKey())
	if index == 0 {
		return nil, errors.New("this operator is not in the key's current committee")
	}
	epoch := descriptor.Members[index-1].Epoch
	if r.keyrings[epoch] == nil {
		return nil, fmt.Errorf("the key file lacks epoch %d", epoch)
	}
	session, err := protocol.NewSession(descriptor)
	if err != nil {
		return nil, err
	}
	return r.keyrings[epoch].NewReceiver(session)
}
