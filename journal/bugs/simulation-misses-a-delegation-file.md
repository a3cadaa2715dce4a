# A simulated replica missed a delegation file

## Found by

Seed 1709 of the simulation, at 977f9c92.

## Symptom

"referee-2-worker-2 is not ready: its replica is unreachable, or does not list it".

## Cause

The worker was removed at 25.17 s, and added again at 25.46 s. From 25.24 s to 31.24 s, the lost machine of referee-2 was connected instead of the current one. The simulation announced each change of the files once, to the connected machine, so the current one never read the addition. A real replica polls its directory.

## Fix

A machine reads its delegations whenever it is connected again. No check has changed.

## Test

`TestReplicaListsAWorkerThatWasAddedWhileItsLostMachineWasConnected` fails without the fix.

## Cost

None.
