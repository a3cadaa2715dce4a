# The only process of a replica exited at every start

## Found by

A model that tested 05dc299e with real processes. No release has the bug.

## Symptom

A replica exited with "another machine has replaced this one", although no other process had its key:

- on a machine that was reverted to a snapshot from before a change of its hostname or `listen`;
- on a replacement, after the old machine had rejoined with an empty disk during its reboot;
- at an upgrade, after it had moved back to its old machine under 36c4681.

After a restart of all five, the referee waited for that replica.

## Cause

A process exited on a stored proof that a machine with another identity had rejoined later. That proof did not show that the other machine still ran, or had ever been another one.

## Fix

Machines have no identity. A process exits only on an [objection](../machine-generations.md#objections) that a live process has signed for its boot.

## Test

`TestOldMachineWithAnyDiskYieldsOnlyToLiveReplacement/old` and `/copied` fail without the fix. `TestPeerCannotForgeOrReplayObjection` covers a lying peer.

## Cost

A running old process must be stopped before its replacement starts. An old machine that was not disabled rejoins while its replacement is down. A start with an old or empty disk, and a cold rejoin, wait 750 ms; the 1 s delay of polls is gone.
