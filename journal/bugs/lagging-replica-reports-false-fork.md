# A lagging replica listed issued keys as lost

## Found by

A model that tested [an earlier fix](source-reports-false-fork.md) with real processes.

## Symptom

While `recover --from-backup --source` waited for an operator, the leader's link from its peers became slow. The command listed three or four issued keys as lost, and advised emptying three disks.

## Cause

The command repeats the listing at one replica, which had become a lagging follower. Any replica that knew a leader called itself serving, and compared the operators' reports with its local ledger.

## Fix

Such a replica passes a read barrier after it has collected the reports, and then compares them. If the barrier fails, so does the listing. A replica that knows no leader needed [another check](leaderless-replica-lists-issued-keys.md).

## Test

`TestLaggingFollowerListsNothingThatTheLedgerHolds` fails without the fix, for a key and for a returned record.

## Cost

One read barrier per listing of a serving replica.
