# A second crash stopped the referee beside a returning replica

## Found by

A model that tested replication with real processes.

## Symptom

Two replicas were down, and one of them returned while a third restarted. If the third crashed again before the returning one had rejoined, four ran and none served.

## Cause

The third replica was admitted by its [fence](../rejoin.md#fences) of both, but renewed it only for the one that was still down.

## Fix

A fenced peer stays fenced while it waits for its rejoin. It sends no Raft message in that phase. Once it catches up, it has its grant, and completes a quorum with the two witnesses when it is done.

## Test

`TestSecondCrashBesideAReturningReplicaNeedsNoAdministrator` fails without the fix.

## Cost

None.
