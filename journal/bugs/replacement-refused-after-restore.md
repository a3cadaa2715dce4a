# After a restore, the CLI could not replace a leaked spending key

## Found by

A model that tested the fixes of the clients.

## Symptom

`spending-key enroll` failed because the ledger lacked the pinned checkpoint, and the leaked key kept signing.

## Cause

Since 5f37cf8 `GetSpendingKey` checks the checkpoint, and the CLI calls it before `ReplaceSpendingKey`.

## Fix

After that error, the CLI goes on to the replacement if it has `--recovery-key`.

## Test

`TestReplacementWorksOnALedgerThatHasLostTheCheckpoint`.

## Cost

None.
