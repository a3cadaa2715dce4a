# A replica with an old or empty disk exited once

## Found by

The simulation (seed 115), and the model that wrote the [generations](../machine-generations.md#generations).

## Symptom

The only process of a replica exited with "a second process with this replica's key has superseded this one". Its next start succeeded, and nothing was lost.

## Cause

Its disk lacks an earlier boot, and the clock does not place the new boot after that: the clock was set back, or the [numbering](../machine-generations.md#limits) is too coarse. The peers that know the earlier boot are heard only after the process has started to catch up, or after three others have stored its boot. The process then receives the same table as one that was paused and replaced.

## Fix

The tables are the same, but the envelopes differ. A peer addresses its announcements to the last boot that it has confirmed by a handshake, and a boot that had ended cannot have been confirmed since. So the process waits 600 ms, in which a live process would be confirmed. If three peers that know the later incarnation still address its own boot, no other process has rejoined, because that takes two peers. `referee run` then closes the node and opens it again, as a restart would. Otherwise it exits, at once if two peers address another boot. No message has changed.

Safety never depended on the exit: each peer that knows the later incarnation drops the boot's messages during the wait too.

| option | why not |
|---|---|
| Always draw a new boot (tried and undone) | Superseded processes and lost machines competed for the replica again, and four tests failed |
| Sign a higher number for the same boot | The process cannot learn that the other boot never voted |
| Draw the boot inside `replication.Node` | Raft's pending writes, the exclusions and every proposal belong to a boot. A restart discards them without new code |
| Retry after an incarnation of a later generation too | The peers of a lost machine address its boot as well |
| Two peers suffice | The other two can have admitted a replacement, and be cut off |

So the process still exits if only two peers address it, and its message names both causes. That was a limit in the manual, [until a replacement could return](old-machine-displaces-its-replacement.md).

## Test

`TestOnlyProcessOutlastsIncarnationThatArrivesAfterItsRejoin` and `TestReplicaWithAnOutdatedBootRestartsInItsProcess` fail without the fix. `TestSupersededProcessDoesNotStartAgain` and `TestProcessThatOnlyTwoPeersStillAddressExits` cover the exits.

## Cost

A superseded process that only one peer reaches stops 600 ms later.
