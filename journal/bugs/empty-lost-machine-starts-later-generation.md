# A lost machine with an empty disk stopped its recovered replica

## Found by

The model that fixed [the upgraded lost disks](upgraded-lost-disks-supersede-recovery.md), in the unit tests' harness. No release has generations.

## Symptom

A cluster of 36c4681 was recovered elsewhere. The lost machines then started this build, one with an empty disk. Their first announcement stopped the recovered replica with that key as superseded.

## Cause

No lost disk knew a generation of that replica, so the empty one took one from the wall clock, which was later than the recovery's.

## Fix

An upgraded cluster has no generations until a recovery. A process starts none after an announcement from an older build, an upgraded disk, or a replica that runs without one. One bit of the boot nonce marks an upgraded disk, because a restored disk looks the same otherwise.

The exception is a table in which another replica has a generation. So an empty replica that misses a recovery beside an upgraded survivor still gets one.

## Test

`TestLostMachineWithEmptyDiskDoesNotSupersedeRecoveredReplica` fails without the fix. `TestEmptyDiskThatMissesARecoveryBesideAnUpgradedDiskStartsAGeneration` covers the exception.

## Cost

No format changes. An empty disk that hears such a peer, and only after its rejoin one that knows its generation, [exits once](old-disk-exits-once.md).
