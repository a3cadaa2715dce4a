# A recovery omitted records of a fork, and an early retirement

## Found by

Models that read the design of the recovery. Another reproduced both in the in-process cluster.

## Symptom

After a fork, a confirmed revocation of the abandoned branch was undone and not listed, if the chosen branch was longer. A retirement was not reinstated into a backup from before the first key.

## Cause

A recovery collected records from the chosen size on, and no record names the start of a fork. The retirement needed the first epoch of a late genesis operator, which nobody retains before the first key.

## Fix

A collection also covers the ledger's last 1,024 retained records, and skips those that it holds. It stops at a recovery, and at a change of node keys, because replaced keys must certify nothing. Collecting everything was rejected: 3,000 operators would each return 6,000 records.

From version 5 and until the first key, a retirement counts genesis operators that have no epoch yet.

**Open:** the retirement before version 5, which is listed afterwards. Also, an operator copies each ledger index once, and its confirmation names no root. So a record of one branch can be confirmed by operators that have copied only the other. That needs a compromised replica. A fix needs a root in the notice and the confirmation, which 36c4681 cannot decode, and was not attempted.

## Test

`TestForkProcedureReinstatesAnAbandonedRecordBelowTheChosenSize` in `internal/replica/referee/refereetest` and `TestRetirementIsReinstatedIntoABackupFromBeforeTheFirstKey` in `internal/replica/referee/inventory` fail without their fixes. Each has an expected failure beside it.

## Cost

Each operator returns up to 1,024 more records in a recovery or listing. Before the first key, a retirement can leave a pool that needs an operator which has never started.
