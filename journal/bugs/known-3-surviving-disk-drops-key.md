# A recovery from a surviving disk dropped keys that its Raft log held

## Found by

A model that tested the restore.

## Symptom

All replicas stopped just after a create was acknowledged, and one disk survived. Its Raft log held the key, and `referee recover --from-backup` listed it as lost.

## Cause

The recovery chose among the applied ledgers, and the rebuild emptied the log. A replica applies an entry only once it learns of the commit, and a power loss undoes unsynced writes to its tables.

## Fix

The command [extends the chosen ledger](../unapplied-log.md) by the entries of a Raft log that the operators' listing confirms. `ListUnappliedEntries` returns them.

## Test

`TestRecoveryKeepsAKeyThatOnlyTheSurvivingRaftLogHolds` in `internal/testbed/e2e`, `TestRecoveryUsesOnlyTheLogEntriesThatOperatorsConfirm` in `internal/tools/cli`, and `TestStaleBackupsDoNotOutvoteSurvivingDisk` and `TestPowerLossDuringARecoveryKeepsTheUnappliedLog` in `internal/replica/replication`.

The script was ported: its tenant runs `key reconcile --accept-loss`, and it reads the key afterwards. The port still shows the bug at 36c4681. A model that did not write it has reviewed it: the trigger and the condition for a violation are unchanged, and the read is an additional check. It passed with the fix and failed at 36c4681, in one run each.

## Cost

One API method. If the listing is not empty, the command makes five more requests, and a survivor applies its unapplied entries twice.
