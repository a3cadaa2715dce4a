# A rotation of its write-ahead log stalls an operator

## Found by

A model that examined one failure of `slowness-70-percent`. That run left no logs, so this bug is its **likeliest cause, not a proven one.**

## Symptom

At 59b1556a, on an idle machine, the scenario excluded 0.195% of honest members in its last phase, against a limit of 0.1%, and aborted 37 sessions. It had passed at 8456ece. A second run on an idle machine, at e1c3588a, excluded 0.137%. Its logs show no abort and no offline operator, so they neither confirm nor refute this cause.

With one of 31 operators at 400 ms per sync, that operator stopped answering for 1.4 to 1.8 s at a time, was left out of keys, and was once recorded as offline. With all 31 at 600 ms, 31 of 260 sessions aborted because members were offline. Every request got its key, and nobody was ejected.

## Cause

An operator commits without a sync inside its event loop. When the memtable of 512 KiB is full, Pebble rotates the log within that commit, which waits for three or four syncs. Heartbeats, dealings and acknowledgements wait too. A dispute leaves a dealer out after 250 ms, and the leader records it as offline after 1 s.

[Pending shares](../pending-shares.md) made rotations frequent. In 229 keys, each of 31 operators rotated about three times, and the whole cluster five times at 36c4681, where the same slow disk excluded nobody. Operators write at equal rates, so they rotate in waves: in the scenario, up to 33 a second on one disk, for at most 232 ms each.

| other explanation | evidence against it |
|---|---|
| The rate is 70% of an earlier, higher capacity | Each run measures its own, and 8456ece already had the costs of version 5 |
| A change since 8456ece | The store, the syncer, the scheduler and the timeouts of disputes are unchanged |
| A lack of processor time | Three runs beside other work, at load averages above 100, aborted nothing and excluded nobody in that phase. A busy cluster waits longer, so they do not replace a run on an idle machine |

A host that pauses some of the operators' cores has the same symptom, and was not ruled out. Pausing 24 of 60 operators for 2 s aborted 11 sessions. Pausing every node, or stalling the leader's disk, aborted none.

## Fix

Unsynced commits go to a [write-back cache](../operator-storage.md), which another goroutine writes to Pebble. The headers, which filled the memtable after pending shares had gone, have their own log.

These were rejected:

- Rotating from another goroutine holds the same lock, so the loop's commits would still wait.
- A larger memtable only makes rotations rarer, and costs memory in each of hundreds of operators per machine.
- Longer timeouts lengthen the delay that a cheater can cause.

## Test

`TestUnsyncedCommitOfAnOperatorWaitsForNoSync` commits and reads several memtables of rows while no sync ends.

## Cost

Up to 16 MiB of memory while the disk is stalled.
