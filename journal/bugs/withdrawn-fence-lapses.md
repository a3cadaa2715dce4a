# The fence of a withdrawn replica lapsed after each restart of another

## Found by

A model that tested the [fix for withdrawn replicas](withdrawn-replica-is-never-fenced.md), with real processes.

## Symptom

One replica had withdrawn, and another was down. The other three restarted one at a time, each with an outage of 5 s. After the second restart the referee waited for an administrator, unless 30 s lay between the restarts.

## Cause

During an outage the two witnesses have no leader, and drop their [fences](../rejoin.md#fences) after 2 s. Without a leader they also restarted the withdrawn replica's 30 s, although those had expired. So their next fences omitted it. A new boot, which inherits its fence, had not counted that time at all.

## Fix

An expired deadline stays expired until the peer leaves the rejoining phase or restarts, and that of a fenced peer expires at once. Which peers a replica fences affects only availability.

## Test

`TestWithdrawnReplicaIsFencedAgainAfterEachOutageOfARollingRestart` fails without the fix. The earlier test restarted each replica without an outage.

## Cost

None.
