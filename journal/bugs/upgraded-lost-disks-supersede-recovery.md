# Lost machines that were upgraded after a recovery stopped the recovered replicas

## Found by

A model that followed a lead from the review of the [generations](../machine-generations.md#generations), in the unit tests' harness. No release has generations.

## Symptom

Five disks of 36c4681 were lost, and the cluster was recovered elsewhere. The lost machines then started this build, and confirmed each other's boots. Their first announcement stopped a recovered replica as superseded.

## Cause

A disk without a generation took one from the wall clock, which was later than the recovery's.

## Fix

An initialized disk with a history and no generation starts none, except in a recovery. Its boots are numbered in milliseconds, below every generation.

## Test

`TestLostDisksOfOlderBuildDoNotSupersedeRecoveredReplicas` fails without the fix. `TestUpgradedDiskYieldsToReplacementAndRejoinsAfterIt` covers a replacement in an upgraded cluster.

## Cost

No format changes.
