# Damage to the end of a log after a power loss passed as an old disk

## Found by

A model that reviewed [the checks of the write-ahead log](truncated-older-wal-leaves-gap.md) (WAL).

## Symptom

After a power loss, a store whose newest WAL was damaged could open without synced commits. A rejoin repairs two such disks, but `referee recover --intact` would have trusted one.

## Cause

`wal-checksum.json` was never synced, and was emptied at each rotation. Beyond its prefix, damage looks like a torn write.

## Fix

Each sync of the WAL also syncs the checksum, before the commit returns. The file is only overwritten.

The two syncs cannot overlap: a checksum that became durable first would refuse an ordinary torn write. A delayed sync would only shorten the window.

## Test

`TestTruncatedWALAfterAPowerLossIsRefusedOrLosesNoSyncedRow` truncates the newest WAL of the disk that a crash before each write operation leaves. It fails without the fix. `TestStoreOpensAfterACrashAtAnyOperation` shows that no undamaged disk is refused.

## Cost

Every synced commit of a replica or an operator takes two syncs in sequence. With 10 KB commits on a shared virtual disk, one took 0.56 ms instead of 0.39 ms. On a disk whose syncs dominate, the time doubles. `leader-slow-disk` still meets its limits. The key rate was not measured. No format changes.

## Removed for replicas, and restored

[light-leader](../light-leader.md) dropped a replica's second sync, because a rejoin repairs an old copy. That left the bug open: a damaged disk was not reported. The second sync is back, and the switch is deleted, so the test above covers every store again. In the one undisturbed pair of runs of `peak-worst-delay`, the median was 312 ms with it and 315 ms without. A disk whose syncs take milliseconds pays that for each commit.
