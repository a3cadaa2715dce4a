# With one replica down, a lost machine skipped the wait for an objection

## Found by

A model that tested [the earlier fix](redialing-peers-admit-lost-machine.md) with real processes. No release has objections.

## Symptom

After a recovery at protocol version 3, one replica was down and four lost machines rebooted. Within three reboots, one of them rejoined 240 to 410 ms after its start, and the running replica with its key exited.

## Cause

A process skipped the wait if two peers reported isolation. The earlier fix required a silent third replica for that report, which one that is down always is. Peers that redial cannot tell that the replica still runs.

## Fix

The skip and the report are removed. A process that fewer than three running peers confirm always waits 750 ms, except at a cluster's first start.

## Test

`TestRedialingPeersDoNotAdmitOldMachineWhileReplicasAreDown` fails without the fix, with one and with two replicas down. Real processes passed 25 reboots in each case, and the simulation 400 seeds. Three tests [depended on the skip](../replaced-tests.md#the-wait-for-an-objection-beside-two-peers).

## Cost

If a third replica restarts while two are down, the referee is unavailable for 750 ms longer.
