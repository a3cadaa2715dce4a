# Replicas that missed a replacement admitted the old machine

## Found by

A model that tested restarts with real processes.

## Symptom

Replica 3 was replaced while 4 and 5 were down, and a key was issued. Then 1 and 2 lost their disks, and the old machine started a process. When the four peers started, the replacement exited as superseded, and the key was lost.

Two running peers that lost their links to a replacement at once also stopped it. So did the lost machines of a disaster at protocol version 3.

## Cause

The stale replicas dialed the old machine, and were two challengers with a history. Its process had started later than the replacement's, and the later start won.

## Fix

The old machine exits once any peer relays the replacement's [objection](../machine-generations.md#objections). It leaves the replacement 750 ms to dial its peers.

## Test

`TestReplacedMachineCannotDropKeyOfItsReplacement` loses the key on real processes without the fix. `TestPeersThatMissedReplacementDoNotAdmitOldMachine` also covers old disks, a slow clock and a restarted replacement. `TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine` covers the lost links.

## Cost

The Raft store has one more row, which older builds ignore. See also the [cost of objections](only-process-exits-at-every-start.md#cost).
