# An absent operator kept its share of a lost reshare

## Found by

A model that checked a recorded history (seed 9041).

## Symptom

An operator was down through two recoveries, with a pending share of a lost reshare. It still exported that share after a later reshare and erasure. In process, one recovery sufficed, and there were two cases:

- If `referee recover` listed the missing keys after the operator's return, and the operator was outside the ledger's committee, it exported the share until the second erasure.
- Without such a listing, it exported nothing, but still stored the pending share after two rotations and erasures, even as a member of the ledger's committee.

## Cause

Only an inventory completed a pending share. If that followed `endReconciliation`, the key had no recorded index, so the first `SetRecordedIndex` only stored one. Without an inventory, the share waited for an outcome of a session that the ledger had lost, and each erasure encrypted it again under the latest epoch.

## Fix

A reshare has no offset, so the operator completes such a share itself, just before the sweep of a reconciliation. It is then an unrecorded share like those of the other holders, and no rule of deletion has changed. Sessions that are live, have an ordinary outcome, or stored their share during the reconciliation stay pending.

One case is open. The reshare is open in the backup of a first recovery, which aborts it, and the operator also misses a second recovery. If its replay ends before it has copied the first recovery's record, the abort looks ordinary at that moment, and the share stays pending. Two ways were examined by reading, and not built:

- The reconciliation could wait for the copy. After `operator replay --reset-checkpoint`, the ledger can lack the followed recovery, and the wait would then stop all erasures.
- `sweepShares` could complete the share later. The key's recorded index can then belong to an earlier branch, or be missing, so that needs new conditions for a deletion.

## Test

`internal/replica/referee/inventory/late_completion_test.go`. The three `TestAbsentOperator` tests fail without the fix, and one shows that the share of a lost key survives an erasure. `TestReconciliationKeepsThePendingShareOfASessionOfTheRestoredLedger` fails without `MarkSession`. `TestKnownIssueAbsentOperatorKeepsTheShareOfAReshareThatAnEarlierRecoveryHasAborted` is the expected failure for the open case.

## Cost

One row for each session during a reconciliation. If an operator has restarted during a reshare that is still open when its `replay --reset-checkpoint` ends, it keeps an unrecorded copy of that share until a later reshare.

An operator that followed a recovery on an earlier release keeps such a share as before. A kept share combines only with shares of the same lost reshare.
