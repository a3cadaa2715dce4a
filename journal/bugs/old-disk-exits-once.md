# A replica with an old or empty disk can exit once

## Found by

The simulation (seed 115), and the model that wrote the [generations](../machine-generations.md#generations).

## Symptom

The only process of a replica exits with "a second process with this replica's key has superseded this one". Its next start succeeds, and nothing is lost.

## Cause

Its disk lacks an earlier boot, and the clock does not place the new boot after that: the clock was set back, or the [numbering](../machine-generations.md#limits) is too coarse. The peers that know the earlier boot are heard only after the process has started to catch up, or after three others have stored its boot.

## Fix

Open. The process receives the same table as one that was paused and replaced, and the peers that hold the higher number drop its messages. So it must give up its boot. To continue, it would have to discard its Raft instance and all else that the boot holds, draw a new one and wait for an objection. That is a restart, which the systemd unit and `keyforge up` already perform within a second. Waiting for all four peers before each rejoin would make a restart depend on every replica.

Tried and undone: a running process leaves Raft and draws a new boot instead of exiting. That ended this exit, but superseded processes and lost machines then no longer stopped at once, and competed for the replica again. `TestReplacedProcessNeverVotesAgain`, `TestSecondProcessStopsTheFirst` and both tests of lost disks failed.

Rejected on paper: the process keeps its boot, and signs a higher number for it. It cannot learn that the other boot never voted, because peers keep only the latest incarnation. A paused process would do the same after its replacement had voted.

## Test

`TestOnlyProcessOutlastsIncarnationThatArrivesAfterItsRejoin` is an expected failure. It also requires that the next start rejoins.
