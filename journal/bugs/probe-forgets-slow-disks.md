# The rate stayed low after slow disks were fast again

## Found by

A model that ran [`slow-disks`](../scenarios-after-speed.md#slow-disks) after the speed work.

## Symptom

For 40 s after the fault, over a thousand sessions were open, and the rate stayed low. Some creates' waits for their shares reached the timeout of 3 s.

## Cause

Slow commits raise the limit up to tenfold. Both rules that lower it again needed the base of that jump. A probe replaces this base, and a stall starts one. A second jump also took the raised limit for the earlier one.

## Fix

The controller remembers slow commits, and the limit before them, until a commit is fast. A base that a probe has measured meanwhile then counts as that of a jump.

The test also showed a second fault, in one of three seeds. A stall lowers the rate with which the next probe compares its own, so the probe took the slow disks for a queue, and lowered the limit to a sixth. A probe that finds 0.8 to 1.35 times the slow commits' base now lowers nothing. The goodput of the 30 s after the stall is 0.59 instead of 0.41 (`TestProbeAfterAStallDoesNotTakeSlowDisksForAQueue`).

## Test

`TestEndOfSlowDisksAfterAProbeLeavesNoLongQueue`. From 5 to 10 s after the fault, its p99 is 2.8 to 3.7 s without the fix, and 0.6 s with it. The model does not make a key dearer in a long queue, so it shows the queue and not the loss of rate.

## Cost

Slow disks that outlast a probe keep the lower limit above 80% utilization, as they did before that probe.

## What remains

A new leader inherits the raised limit, but not the memory of the slow commits (`TestKnownIssueNewLeaderKeepsTheLimitOfSlowDisks`, with a p99 of 1.5 s). Deriving an earlier limit at its first jump changed nothing in the model, where the successor is probably too busy to detect one.
