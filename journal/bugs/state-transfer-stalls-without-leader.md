# A leader without a quorum kept a state transfer from starting

## Found by

The simulation, in seed 10224 at 28d25cea.

## Symptom

Two replicas had lost their disks, and a third lagged behind the compacted log. Nothing committed in the 90 s after the faults ended.

## Cause

The two possible sources had applied 117 and 119 entries, so they confirmed no common state. The one behind adopts the other's commit index, but did so only if a request arrived while it knew no leader. It won every election with the lagging replica's vote, and its heartbeat started that replica's next request. So every request arrived while it led, and it could commit nothing.

## Fix

A replica remembers the requested index, and adopts it as soon as it knows no leader. Adopting it while leading was rejected: one lying peer could then make a working leader commit an entry that no quorum holds.

## Test

`TestTransferCompletesWhileItsRequestsReachOnlyALeaderWithoutAQuorum` fails without the fix. The seed passes at 28d25cea with the fix applied.

## Cost

None.
