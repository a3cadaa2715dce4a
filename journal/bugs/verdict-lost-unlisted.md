# A verdict that a client had seen was lost, and not listed

## Found by

A model that tested the restore.

## Symptom

The API returned a verdict that no operator had stored. After a recovery, the cheater was active and the list was "complete".

## Cause

A verdict was readable from its commit on. Only administrators' actions and enrollments waited for the operators.

## Fix

`ListVerdicts` and `ExportEvidence` wait for the same [quorum](../confirmation-quorum.md), unless a recorded backup holds the verdict. A verdict makes an archive record one. A page is refused whole, so that no read omits a verdict.

`status` and the console show an ejection at once, because they must work while the pool is down. A ledger export is itself a copy of the evidence.

## Test

`TestVerdictIsReturnedOnlyOnceARestoreKeepsIt` in `internal/replica/apiserver` fails without the fix.

## Cost

A verdict is listed one sync of the operators later; that was not measured. If too few operators have confirmed it to a replica since that started, and no backup is recorded, the replica refuses both calls.
