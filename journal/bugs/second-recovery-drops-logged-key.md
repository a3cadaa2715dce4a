# After an earlier recovery, a recovery dropped a key that a surviving Raft log held

## Found by

A model that tested the recovery with real processes.

## Symptom

The only surviving disk held an acknowledged key in its Raft log, and the recovery listed it as lost. An earlier recovery had lost another key with the same ledger index.

## Cause

Operators report the shares of abandoned branches with their old indices, and the command took each for a contradiction of the [log's entry](../unapplied-log.md).

## Fix

From protocol version 5, an inventory names the operator's latest recovery, and the entries that recoveries have lost. The listing marks a key or closing as `abandoned` if more than f operators on the ledger's branch do, and a record if it predates the ledger's latest recovery. The command ignores those.

Before version 5 the bug is open for keys, because operators of 36c4681 cannot decode the request. Accepting any entry that is listed at its index was rejected: one operator can give a pending key an index, and would then hide the committed record there.

## Test

`TestListingMarksOnlyTheKeysOfAnEarlierRecoveryAsAbandoned` and `TestEntriesOfAnAbandonedBranchContradictNoLogEntry`. `TestListingMarksAnAbandonedKeyAtVersion4` is expected to fail.

## Cost

A suffix of two messages, and two fields of the API.
