# After three replicas have stopped, all five must run

## Found by

It was a known issue of two releases, and a cost of the [rejoin](../rejoin.md#cost).

## Symptom

After a power failure, four intact replicas served nothing until the fifth ran, or an administrator had replaced it. So did three running replicas, if one had returned after two others had stopped.

## Cause

The replicas had no evidence that their disks were current, except each other's disks.

## Fix

None. Commit 8443c045 let three replicas rejoin after 30 s if the witnesses confirmed their best log, and was undone, because it [allowed two leaders and stale reads](rejoin-by-witnesses-elects-two-leaders.md): an old machine beside two partitioned replicas passed the check, and a replaced process outlasted the promise that had admitted its replacement.

A check of the past stops no absent replica. A [sound fix](../rejoin-without-all-replicas.md#what-a-sound-fix-needs) must fence those at the witnesses first. There was no time for that.

## Test

`TestFourReplicasServeAfterAllFiveHaveStopped` is expected to fail. The next attempt must also pass the tests of `replication/second_quorum_test.go`.
