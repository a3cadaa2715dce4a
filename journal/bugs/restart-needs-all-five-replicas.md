# After three replicas had stopped, all five had to run

## Found by

It was a known issue of two releases, and a cost of the [rejoin](../rejoin.md#cost).

## Symptom

After a power failure, four intact replicas served nothing until the fifth ran, or an administrator had replaced it. So did three running replicas, if one had returned after two others had stopped.

## Cause

The replicas had no evidence that their disks were current, except each other's disks.

## Fix

After 30 s, three replicas rejoin [if the witnesses confirm their best log](../rejoin-without-all-replicas.md).

## Test

`TestThreeReplicasServeAfterAllFiveHaveStopped` and `TestReplicaReturnsToTwoRunningOnes` fail without the fix, and the first also if the check ignores unapplied entries. `TestFourReplicasServeAfterAllFiveHaveStopped` is no longer an expected failure, and now has a stand-in for the witnesses. `TestOldDisksBesideAbsentReplicasDoNotRejoin`, `TestThreeFencedReplicasDoNotRejoin`, `TestExclusionThatARejoinHasBrokenAdmitsNoOldDisk` and `TestReplicaWithDroppedCommandsServesNoRead` cover the refusals.

## Cost

A replica that restarts beside only two others waits one round trip to the witnesses, or 1 s during their outage. If it was away for over 25 s, it waits until they confirm. There are two more message kinds between replicas, and nothing new is stored.
