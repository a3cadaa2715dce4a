# A lost machine stopped a replica that awaited its recovery

## Found by

A model that reviewed [the fix for rebooted lost machines](lost-machines-supersede-recovered-referee.md).

## Symptom

Lost machines rebooted before `referee recover`, and reached the new replicas. One of those exited with status 6.

## Cause

Beside running survivors, a restored or empty replica learns the era of the lost machines. A lost machine's later boot then superseded its own, which three peers had stored.

## Fix

A replica without a Raft log that awaits a recovery, because it was restored or its poll has found too few disks, draws a later boot instead of exiting. That is what a restart would do, so it is as safe. The lost machine has a log, and exits in its turn.

## Test

`TestLostMachinesDoNotStopReplicasThatAwaitTheirRecovery` fails without the fix. It replaces the expected failure `TestKnownIssueLostMachineStopsReplicaThatAwaitsItsRecovery`, which was wrong: its "restored" replica 2 was the surviving disk, and the lost machine a clone of that. Two processes on copies of one disk cannot be told apart, so [the later one wins](../machine-generations.md#limits).

## Cost

Two waiting processes with one key and no log can replace each other's boots until one is stopped, instead of one exiting.
