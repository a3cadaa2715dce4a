# The backup record of another branch deleted the proof of a closing

## Found by

A model that read the operators' deletion of closings. Another one reproduced it in a test.

## Symptom

A vault was closed after a recovery from a short backup. The administrators then returned to a longer backup of the first branch. Step 2 listed the closing, but the replicas restarted and collected the records slowly, and the vault was open after step 3.

## Cause

An operator deleted every certified closing below the size of a backup record that it copied. The restored ledger supplied such a record before its recovery had ended, and that size belongs to another branch than the closing's index.

## Fix

The closing must also be older than the backup record. A backup record names no branch, so this compares replicas' clocks, like [the check of a missing backup](../recovery-branches.md), and has the same limit: it fails if the first branch's clocks were ahead by more than the time between the two records.

The deletion of a closed vault's shares is unchanged. A lost key whose closing is lost too keeps its shares and stays listed on purpose: a return to a backup that holds the key has an open vault.

## Test

`TestBackupRecordOfAnotherBranchDeletesNoClosing` in `internal/replica/referee/inventory`, which fails without the fix. `TestBackupRecordOfABranchWithFastClocksDeletesNoClosing` is the expected failure for clocks that were an hour ahead.

## Cost

A scan of the covered closings instead of one range deletion; not measured. A closing by a leader whose clock was ahead stays until a later backup.
