# A replica exited on a disk from its first boot with a replaced key

## Found by

Seed 5393 of the simulation. A model traced it, and reproduced it on real processes at dbe2ef61.

## Symptom

The only process of a replica exited with "the replicas know a later boot", although it had not rejoined.

## Cause

The stored incarnation has the signature of the replaced key, so the first boot with the new key stores one without an era. A later process on a copy of that disk took it for the disk of a build without eras, and started none. A peer then reported the first process's era.

## Fix

A disk whose last rejoin had an era is not of an older build.

## Test

`TestDiskFromTheFirstBootWithAReplacedKeyIsNotOfAnOlderBuild` fails without the fix. The script passes. The seed has another schedule by now.

## Cost

None.
