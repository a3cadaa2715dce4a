# A session that was open in the backup issued a related key

## Found by

A model that tested the restore.

## Symptom

With the exported first key, the few dealers that only one of the two keys included could compute the second.

## Cause

The restored ledger resumed the session, with the same context and dealings.

## Fix

The leader aborts every session that opened before the latest recovery, and opens no other unless a client asks. At version 5 the ledger also rejects its key. Members keep their shares of the lost key: see [pending-shares](../pending-shares.md).

## Test

`TestRecoveryAbortsTheOpenSessionsOfTheBackup` in `internal/replica/referee/inventory`. `TestSessionFromBeforeARecoveryCannotIssue` in `internal/replica/ledger`. The original script was ported to restart the operators and coordinators, so that they forget the session's outcome, and to accept the tenant's loss; it still shows the bug at 36c4681.

The script's port runs `key reconcile --accept-loss` before it creates keys again, and still shows the bug at 36c4681.

## Cost

Such a session no longer has the chance to issue the lost key again, so its funds must be moved. A version 3 ledger records no recovery, and still resumes it.
