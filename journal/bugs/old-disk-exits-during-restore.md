# A replica with an old disk exited during a restore

## Found by

The simulation, with `--disaster` and seed 2356 at eb18123e. No release has generations.

## Symptom

Five replicas started, three of them without a history and one with an old disk. That one exited with "a second process with this replica's key has superseded this one", although no other process had its key. The recovery needs all five, so it had to be started again.

## Cause

Since 05dc299e, the clock does not order a boot after the incarnations of a later [generation](../machine-generations.md#generations), which the old disk lacked. Only the fifth replica knew it. The other three stored the boot before that replica's table arrived, and a process whose boot three peers had stored took any later incarnation for a second process.

The later generation came from a start with an empty disk while all five restarted. A peer sends no table until it answers challenges, so the process had learned no generation when its own wait ended.

## Fix

Against an incarnation of a later generation, only peers with a history count among those three. Otherwise the process draws a new boot, which sends a claim like any other.

## Rejected

| option | why not |
|---|---|
| Count no peer against a later generation | Lost machines that have confirmed each other's boots would follow the recovered cluster's generation instead of exiting |
| Never count peers without a history | In a new cluster, two rejoining processes could supersede each other repeatedly |
| Send the table during the wait for an objection | It can still arrive last |

## Test

`TestOldDiskLearnsLaterGenerationAfterEmptyDisksStoreItsBoot` fails without the fix, and so does the seed.

## Cost

The new boot waits another 750 ms for an objection. No format changes.
