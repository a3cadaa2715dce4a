# A sweep left deposits behind without a word

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

`--to ADDRESS=rest` skipped a deposit beyond `--scan-count` if its transaction also paid a lower index. A watch-only wallet with both descriptors did not see the vault's own address.

## Cause

The search had a fixed end, and only a transaction without any match was reported. No descriptor covered the empty path.

## Fix

The search continues until `--scan-count` consecutive indices are unpaid. A sweep's summary names the range that it searched, and the unspent outputs of the vault's script type that matched nothing. `key descriptor` prints a third descriptor.

No search can be complete: there are 2^31 indices in each of up to 10 levels, and a foreign output looks the same.

## Test

`TestSweepScansBeyondTheLastPaidIndexAndNamesWhatItSkips` in `internal/chain/bitcoin`. `TestGuideMakesTwentyWithdrawalsAndASweep` in `interop/chains` checks the third descriptor.

## Cost

The search derives two more keys for each index below the highest paid one. A program that expects exactly two lines from `key descriptor` must accept a third.
