# `--fee-rate 0.00005` paid one satoshi

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

The rate as `estimatesmartfee` prints it, in bitcoins per 1,000 bytes, yielded a transaction that no node relays.

## Cause

Every positive rate was accepted.

## Fix

A rate below 0.1 sat/vB is refused, and the message says how to convert it.

## Test

`TestFeeRateThatNoNodeRelaysIsRefused` in `internal/chain/bitcoin`.

## Cost

A transaction that is given to a miner directly cannot pay less.
