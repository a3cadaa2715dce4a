# A lost admission voided later retirements

## Found by

A model that tested the restore after an upgrade.

## Symptom

After a backup at protocol version 3, the administrators admitted A, selected version 5, admitted B and retired an operator. After a recovery from that backup, the operator was active again, and its retirement was listed as not reinstated.

## Cause

Nobody retains A's admission, so B got A's operator ID. The ledger rejected B's first epoch, which named the old ID, and then the retirement, because too few operators had an epoch.

## Fix

A recovery proposes a returned registration under the ID of the operator that has signed its keys. The count of expected operators uses that ID too. No ledger rule changes.

Still open: if the pool fills no committee without A, the ledger refuses the retirement, and `referee recover` lists it. The ledger cannot tell a reinstated retirement from a new one, and accepting it would leave a pool that issues no key.

## Test

`TestRetirementIsReinstatedAfterALostAdmissionShiftsOperatorIDs` in `internal/replica/referee/inventory`, at versions 4 and 5. `TestRetirementIsReinstatedWithoutItsLostReplacement` is an expected failure.

## Cost

A recovery verifies each admitted operator's first epoch once more.
