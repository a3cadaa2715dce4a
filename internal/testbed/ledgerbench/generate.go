package ledgerbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxDrawProofCount bounds the distinct committees of new keys, because each proof takes as long as applying a key.
const maxDrawProofCount = 1 << 14

// Generate writes a ledger with keyCount keys, of which the oldest reshareCount are then reshared, and indexes their
// addresses. The directory must not hold a ledger.
func Generate(ctx context.Context, options Options, keyCount, reshareCount uint64) (err error) {
	cluster := options.newCluster()
	l, err := openLedger(options.Directory, cluster.Genesis)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.storage.Close()) }()
	if l.GetView().Size > 1 {
		return fmt.Errorf("%s holds a ledger of %d entries, expected none", options.Directory, l.GetView().Size)
	}
	if err := l.registerEpochs(cluster); err != nil {
		return err
	}
	proofs := make([]signature.VRFProof, min(keyCount, maxDrawProofCount))
	for index := range proofs {
		proofs[index] = cluster.VRFKey.ProveVRF(fmt.Append(nil, index))
	}
	err = l.commitEach(ctx, keyCount, func(number uint64) (session, error) {
		owner := getOwner(number)
		hash, err := l.GetView().ComputeVaultHash(owner)
		return newSession(&state.Vault{Hash: hash, Owner: owner, Curve: getCurve(number)},
			proofs[number%uint64(len(proofs))], cluster.Genesis.Threshold), err
	})
	if err != nil {
		return err
	}
	err = l.commitEach(ctx, min(reshareCount, keyCount), func(number uint64) (session, error) {
		vault, err := l.GetView().GetOwnedVault(getOwner(number))
		if err != nil {
			return session{}, err
		}
		return newSession(vault, signature.VRFProof{}, cluster.Genesis.Threshold), nil
	})
	return cmp.Or(err, l.indexAddresses(ctx))
}

func (l *syntheticLedger) registerEpochs(cluster *protocoltest.Cluster) error {
	var commands []*state.Command
	for _, operator := range l.GetView().Registry.Operators {
		commands = append(commands, state.NewCommand(ledgertest.Now,
			&record.RegisterEpoch{Operator: operator.ID, Keys: cluster.Operators[operator.ID].Credential.EpochKeys}))
	}
	_, err := l.commitCommands(commands)
	return err
}

// commitEach commits the session of each vault number below count. It plans them on another goroutine.
func (l *syntheticLedger) commitEach(ctx context.Context, count uint64, plan func(uint64) (session, error)) error {
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan []session, 1)
	tasks.Go(func() (err error) {
		defer close(batches)
		for first := uint64(0); first < count; first += batchSize {
			sessions := make([]session, min(batchSize, count-first))
			for offset := range sessions {
				if sessions[offset], err = plan(first + uint64(offset)); err != nil {
					return err
				}
			}
			select {
			case batches <- sessions:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	tasks.Go(func() error {
		for sessions := range batches {
			if _, err := l.commitSessions(sessions); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (l *syntheticLedger) indexAddresses(ctx context.Context) (err error) {
	for isComplete := false; !isComplete && err == nil; err = cmp.Or(err, ctx.Err()) {
		isComplete, err = l.addresses.ExtendIndex(&l.GetView().View)
	}
	return err
}
