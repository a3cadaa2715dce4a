# A withdrawal and its replacement both counted as funds

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

With both in the file, `psbt create` spent both changes, and showed 0.18 bitcoins for a vault that had received 0.1.

## Cause

Nothing compared the inputs of the listed transactions.

## Fix

Two transactions that spend one output are refused, by their IDs. Choosing the higher fee was rejected, since either can confirm. A repeated line and coinbase transactions are no conflict.

## Test

`TestConflictingTransactionsAreRefused` in `internal/chain/bitcoin`.

## Cost

None. A transaction that spends from a replaced one which is no longer listed still counts, because the file need not hold a deposit's ancestors. Nodes then reject the new withdrawal.
