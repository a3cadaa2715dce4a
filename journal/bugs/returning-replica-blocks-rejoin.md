# Starting a fourth replica kept the referee down

## Found by

A model that tested restarts with real processes.

## Symptom

Two replicas were down, and a third restarted. If the one that had stopped first was started meanwhile, nothing was served until it was stopped again.

## Cause

The poll required a fence from every reachable replica that was not a witness. The returning replica had stopped before the lost one, so it had none.

## Fix

If the poll fails, it is evaluated again with only the witnesses, and all other peers count as absent. That poll already completed when they were cut off, so the safety argument of [fences](../rejoin.md#fences) is unchanged.

## Test

`TestReturningReplicaDoesNotBlockRejoinByFence` fails without the fix. `TestFenceMustCoverReturningReplica` shows a lost commit that the second evaluation must not admit.

## Cost

None.
