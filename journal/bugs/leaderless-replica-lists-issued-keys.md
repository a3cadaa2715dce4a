# A replica without a leader listed issued keys as lost

## Found by

A model that reviewed [an earlier fix](lagging-replica-reports-false-fork.md).

## Symptom

A replica that reached the operators, but not the leader, listed the keys that its peers had issued since. So did one that had missed the end of a recovery. A tenant might have exported a live key.

## Cause

A recovery needs a listing without a read barrier, and every replica that did not serve gave one.

## Fix

Unless three replicas wait for a rejoin, such a replica asks its peers for the size and root of their ledgers, after it has collected the operators' reports. It lists once its own ledger extends two of them, and otherwise refuses after 2 s. Three replicas have applied each certified entry, so one of any three holds it.

| rejected | why not |
|---|---|
| List only while three replicas wait | `recover --intact` also needs the list beside running replicas that cannot elect a leader |
| Ask the peers whether they have a leader | During an election none has |
| Use the peers' signed sizes | A partitioned replica has only old ones |

While three replicas wait, the list still shows what the called replica lacks, because administrators may choose any ledger. The command asks the longest one, unless `--source` names another.

## Test

These fail without the fix:

- `TestFollowerWithoutLeaderListsNoIssuedKey`
- `TestPartitionedReplicaIgnoresThePeerReportsOfAnEarlierListing`
- `TestReplicaThatMissedTheEndOfARecoveryListsNoIssuedKey`

## Cost

Two message types, and a round trip per such listing. A restored replica lists nothing before it reaches two peers. Earlier releases do not answer the query, so beside them a listing without a leader needs three waiting replicas. That [broke `recover --intact`](mixed-replicas-refuse-intact.md).
