# `recover --intact` refuses intact disks during the operators' replay of a recovery

## Found by

A model that tested disaster recovery with real processes.

## Symptom

A recovery at protocol version 5 lost 20 keys. All five replicas were killed within a second of becoming ready, and three were started on their intact disks. `referee recover --intact --accept-loss` exited 1 with "a named disk has lost writes". Repeating it does not help, because the replay cannot end without a leader. Starting the other two replicas ends the outage. Nothing is lost.

## Cause

Until the sweep that ends a reconciliation, the shares of the lost keys are ordinary entries, and the inventory does not report them as abandoned. `findProvenSize` takes their ledger indices for those of the current branch, which `--accept-loss` does not override.

## Fix

**Open.** The command fails closed. Both attempts removed the cause in the in-process test, but marked a key of the current branch as abandoned. `--intact --accept-loss` ignores such a key, and so would accept a disk that has lost it.

1. Report an unmarked entry as abandoned if its ledger index is at least the recovery's size. `operator replay --reset-checkpoint` after the recovery also unmarks the entries of the recovered branch, and resets the pinned size that would otherwise reveal the loss.
2. Do so only if the reconciliation has a branch index, which a manual reset does not store. An operator whose pinned checkpoint precedes the fork accepts outcomes of the recovered branch before the `CertifiedAction` of the recovery arrives. A delayed one then unmarks those entries, and lowers the pinned size to that of its own checkpoint.

An entry does not name its branch, and the operator cannot compare its earlier checkpoint with a ledger that is shorter. A safe fix needs certified evidence of the branch with each stored outcome, which changes the stream's messages and the share store. It must also read an entry and its mark consistently, because the sweep runs during the inventory's scan. That race was not tested.

## Test

`TestListingMarksAnAbandonedKeyDuringAReconciliation` is an expected failure. `TestCheckpointResetDoesNotAbandonAKeyOfTheRecoveredBranch` fails with the first attempt, and `TestDelayedRecoveryNoticeDoesNotAbandonAKeyOfTheRecoveredBranch` with both. Each of these two checks again after a restart of the operators.

## Cost

None, since the product is unchanged.
