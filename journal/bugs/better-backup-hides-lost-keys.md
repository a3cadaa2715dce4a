# A backup of an abandoned branch hid the lost keys

## Found by

A model that tested the restore.

## Symptom

For a backup that was over 4,096 entries longer than the later branch, step 2 listed none of that branch's keys, and called the list complete.

## Cause

The inventory started 4,096 entries before the end of the restored ledger, whichever branch the operators were on.

## Fix

It starts at the lowest fork between the ledger and any operator. See [recovery-branches](../recovery-branches.md). A first version trusted that an operator has followed every recovery that it returns. It can copy one earlier, so it now lowers the start itself until its shares are reconciled.

## Test

`TestListingCoversEveryBranchThatAnOperatorFollows` in `internal/replica/referee/inventory`.

The script's port runs `key reconcile --accept-loss` before it creates keys again, and still shows the bug at 36c4681.

## Cost

A listing can ask the operators twice. While some are on another branch, it can reach its size limit, and then says that it is incomplete. Not measured.
