# A restarted replica was ready while its peers still ignored its votes

## Found by

CI, in the setup of the script `old-release-machine-loses-key`.

## Symptom

A replica restarted, and two others were killed as soon as it knew the leader. The remaining three elected none until one of those two returned. The restarted one reported "3 of the 3 replicas that an election needs are running and reachable". With the script's polling interval at 3 ms instead of 300 ms, 4 of 6 runs failed.

## Cause

Its peers had [fenced](../rejoin.md#fences) it during the restart. A fence binds until all holders but one have confirmed its withdrawal, and that waited for the next periodic probe, up to 100 ms. A warm rejoin takes a few milliseconds, so `/readyz` succeeded first. A fenced replica is not told of the fence, so only its peers named the reason.

## Fix

A replica withdraws the fence as soon as the peer announces its catch-up. The confirmation takes one round trip, and the rest of the rejoin two and a disk sync. With exactly three running replicas and no leader, each one's status names this cause and the replicas to start.

A fence must still bind if both holders stop within that round trip, because they may only be cut off. A starved machine can widen the interval, so the script also waits until the new metric `keyforge_raft_fenced_peers` is 0. The other two scripts stop all five replicas together, and start all five, which needs no withdrawal.

## Rejected

Readiness could wait until no peer reports a fence. One peer could then keep any replica unready, and 36c4681 reports none.

## Test

`TestRestartedReplicaVotesAsSoonAsItIsReady` and `TestStatusOfFencedReplicaNamesTheWitnessesToStart` fail without the fix. At the 3 ms interval, the setup passed 20 of 20 runs without the script's new condition, and 20 of 20 with it.

## Cost

Four more probes per peer and rejoin. No format changes.
