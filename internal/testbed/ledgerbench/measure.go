package ledgerbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
)

const lookupCount = 4000

// Result holds the costs at one ledger size. Each is the CPU time of the process, unless it says otherwise.
type Result struct {
	KeyCount, ReshareCount uint64
	// Restart covers opening the stores, loading the ledger, and the reads with which a replica's machines start.
	// It includes the replay of the write-ahead logs, whose size depends on when the previous process ended.
	// SecondRestart follows at once, and so has none to replay.
	Restart, SecondRestart time.Duration
	// AddressHit and AddressMiss are means, with empty caches at first.
	AddressHit, AddressMiss time.Duration
	Retirement
	PeakRSSBytes int64
}

// FormatLine returns the result as pairs of names and values.
func (r *Result) FormatLine() string {
	perKey := func(total time.Duration) float64 { return total.Seconds() * 1e6 / float64(max(r.RepairedCount, 1)) }
	return fmt.Sprintf("keys=%d reshares=%d peak_rss_mb=%d restart_ms=%d second_restart_ms=%d address_hit_us=%d "+
		"address_miss_us=%d first_reshare_ms=%.1f pass_ms=%d repaired=%d closed=%d planning_us_per_key=%.1f "+
		"planning_loop_us_per_key=%.1f cpu_us_per_key=%.0f", r.KeyCount, r.ReshareCount, r.PeakRSSBytes/1e6,
		r.Restart.Milliseconds(), r.SecondRestart.Milliseconds(),
		r.AddressHit.Microseconds(), r.AddressMiss.Microseconds(), r.FirstReshare.Seconds()*1e3, r.Pass.Milliseconds(),
		r.RepairedCount, r.ClosedCount, perKey(r.Planning), perKey(r.PlanningOnLoop), perKey(r.Total))
}

func readOwnUsage() usage.Usage { return protocoltest.Require(usage.ReadProcess(os.Getpid())) }

// startStopwatch returns a function that returns the process's CPU time since this call.
func startStopwatch() func() time.Duration {
	start := readOwnUsage().CPUTime
	return func() time.Duration { return readOwnUsage().CPUTime - start }
}

// restartLedger returns the open ledger, and the CPU time of the restart.
func restartLedger(directory string, genesis *protocol.Genesis) (*syntheticLedger, time.Duration, error) {
	readStopwatch := startStopwatch()
	l, err := openLedger(directory, genesis)
	if err != nil {
		return nil, 0, err
	}
	_, actionErr := l.GetView().ListActionIndices()
	_, closingErr := l.GetView().ListPendingClosings()
	if err := cmp.Or(actionErr, closingErr); err != nil {
		return nil, 0, errors.Join(err, l.storage.Close())
	}
	return l, readStopwatch(), nil
}

// Measure runs on a ledger from Generate, in which it retires one operator and closes some vaults.
func Measure(ctx context.Context, options Options) (result Result, err error) {
	genesis := options.newCluster().Genesis
	var l *syntheticLedger
	if l, result.Restart, err = restartLedger(options.Directory, genesis); err != nil {
		return result, err
	}
	if err := l.storage.Close(); err != nil {
		return result, err
	}
	if l, result.SecondRestart, err = restartLedger(options.Directory, genesis); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, l.storage.Close()) }()
	counters := l.GetView().Counters
	if result.KeyCount, result.ReshareCount = counters.Keys, counters.Reshares; result.KeyCount == 0 {
		return result, fmt.Errorf("%s holds no key; pass --keys to write a ledger", options.Directory)
	}
	if err := cmp.Or(l.indexAddresses(ctx), l.measureLookups(ctx, &result)); err != nil {
		return result, err
	}
	result.Retirement, err = l.measureRetirement(ctx)
	result.PeakRSSBytes = readOwnUsage().PeakRSSBytes
	return result, err
}

func (l *syntheticLedger) measureLookups(ctx context.Context, result *Result) error {
	view, random := l.GetView(), rand.New(rand.NewPCG(l.GetView().Size, 0))
	var numbers []uint64
	var payloads [][]byte
	for len(numbers) < lookupCount {
		number := random.Uint64N(result.KeyCount)
		hash, err := view.ComputeVaultHash(getOwner(number))
		if err != nil {
			return err
		}
		if curve := getCurve(number); curve == group.Secp256k1 {
			payload := protocoltest.Require(address.BitcoinTaproot.ComputePayload(derivePublicKey(hash, curve)))
			numbers, payloads = append(numbers, number), append(payloads, payload)
		}
	}
	readStopwatch := startStopwatch()
	for index, payload := range payloads {
		if vault, err := l.addresses.SearchVault(ctx, &view.View, payload); err != nil {
			return fmt.Errorf("search the address of vault %d: %w", numbers[index], err)
		} else if vault.Owner != getOwner(numbers[index]) {
			return fmt.Errorf("the address of vault %d yields vault %q", numbers[index], vault.Owner.VaultID)
		}
	}
	result.AddressHit, readStopwatch = readStopwatch()/lookupCount, startStopwatch()
	for _, payload := range payloads {
		payload[0] ^= 0x80
		if _, err := l.addresses.SearchVault(ctx, &view.View, payload); !errors.Is(err, ledger.ErrNotFound) {
			return errors.Join(fmt.Errorf("the search for the unknown address payload %x did not miss", payload), err)
		}
	}
	result.AddressMiss = readStopwatch() / lookupCount
	return nil
}
