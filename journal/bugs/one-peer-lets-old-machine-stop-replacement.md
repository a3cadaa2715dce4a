# One replica let a replaced machine stop its replacement

## Found by

A model that tested the fix of [the split brain](replaced-replica-causes-split-brain.md) with real processes.

## Symptom

The old machine of a replaced replica returned, and its supervisor started a process. When one replica could not reach the replacement for 9 s, the replacement exited. No data was lost.

## Cause

A peer without a dialed link sends on its accepted links, so it confirmed the old machine's newer boot. One peer suffices to relay an incarnation.

## Fix

A process answers no challenge until two peers have challenged it within 2 s. Until then it sends no signed incarnation, so nobody can relay one. Every rejoin needs two peers anyway. The 2 s keep a rolling restart, in which each peer may lack its dialed link for a moment, from adding up.

Requiring two relays instead would weaken the safety rule: see [one process per replica](../one-process-per-replica.md).

## Test

`TestOnePeerAtATimeDoesNotAdmitRestartedOldMachine` fails without the fix. `TestStatusOfTwoReplicasNamesOnlyTheOtherThree` covers the status of a pair that completes no handshake.

## Cost

The handshake with the first peer waits for the second. No format changes.
