# Late holders deleted their only share of a lost key

## Found by

A model that tested the restore.

## Symptom

Holders that connected after step 3 exported nothing, so a key from the last second could not be rescued.

## Cause

The restored ledger aborted the key's session, and any outcome deleted the pending share. A serving replica also withheld the offset of every session that its ledger held.

## Fix

Both now depend on whether a recovery lies between the session's opening and its outcome. See [pending-shares](../pending-shares.md).

## Test

`TestLateHoldersKeepTheShareOfASessionThatARecoveryAborts` and `TestOrdinaryAbortsAndDisputesLeaveNoPendingShare` in `internal/replica/referee/inventory`.

The script's port recovers with `--accept-responses 19`, and without that flag still shows the bug at 36c4681.

## Cost

After a restart or an outage, the pending share of an ordinary outcome stays for up to 30 s. The share store gains one kind of row, which 36c4681 ignores.
