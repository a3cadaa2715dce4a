# The backup record of another branch deleted the proof of a closing

## Found by

A model that read the operators' deletion of closings. Another one reproduced it in a test.

## Symptom

A vault was closed after a recovery from a short backup. The administrators then returned to a longer backup of the first branch. Step 2 listed the closing, but the replicas restarted and collected the records slowly, and the vault was open after step 3.

## Cause

An operator deleted every certified closing below the size of a backup record that it copied. The restored ledger supplied such a record before its recovery had ended, and that size belongs to another branch than the closing's index.

## Fix

After a backup record, the operator asks a replica for a new inclusion proof of each closing below the backup's size, with the existing `ClosedKeyQuery`. It deletes the closing only if that proof leads to a hash in the inclusion proof of the backup record. Both are then in one ledger, whatever the clocks and whoever answers.

| tried or rejected | why not |
|---|---|
| Require the closing to be older than the backup record, which was the first fix | It failed if the first branch's clocks were ahead, and kept a closing that was dated too late |
| Name the latest recovery in the backup record | That helps only at version 5, and two branches of a fork have the same one |
| Never delete a closing | In a disaster, each empty replica collects all retained records from every operator |

The deletion of a closed vault's shares is unchanged. A lost key whose closing is lost too keeps its shares and stays listed on purpose: a return to a backup that holds the key has an open vault.

## Test

`closing_proof_test.go` in `internal/replica/referee/inventory`. Its two tests with wrong clocks fail with the first fix. `TestEntryPrecedesOnlyTheLaterEntriesOfItsBranch` compares the proofs of all pairs of 21 entries.

## Cost

One query and one verified checkpoint for each closing and operator, at 20 a second per operator; not measured. A closing stays until the next backup record if its response is lost, or fewer than four replicas run. One of an abandoned branch stays permanently, with about 1 KB.
