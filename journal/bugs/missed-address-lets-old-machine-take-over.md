# Replicas that missed a replacement admitted the old machine

## Found by

A model that tested restarts with real processes.

## Symptom

Replica 3 was replaced while 4 and 5 were down, and a key was issued. Then 1 and 2 lost their disks, and the old machine started a process. When the four peers started, the replacement exited as superseded, and the key was lost.

Two running peers that lost their links to a replacement at once also stopped it. So did the lost machines of a disaster at protocol version 3.

## Cause

The stale replicas dialed the old machine, and were two challengers with a history. Its process had started later than the replacement's, and the later start won.

## Fix

[Generations](../machine-generations.md) order the machines before their processes. The old machine exits once any peer relays the replacement's. A cold rejoin leaves the replacement 1 s to dial its peers.

## Test

`TestReplacedMachineCannotDropKeyOfItsReplacement` loses the key on real processes without the fix. `TestPeersThatMissedReplacementDoNotAdmitOldMachine` fails without the generations, without the delay, and without the proof that a restarted replacement sends. `TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine` covers the lost links.

## Cost

A cold rejoin takes 1 s more. The Raft store has one more row, which older builds ignore. To move a replica back, the old machine needs an empty or renamed data directory.
