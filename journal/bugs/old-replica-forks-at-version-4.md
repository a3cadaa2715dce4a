# A replica that missed the selection of a version forked its ledger

## Found by

A model that tested upgrades.

## Symptom

A replica of cb8afe3 was down during `set-protocol-version 4`. It rejoined, passed `/readyz`, denied issued keys, and could lead. On the new build it then exited at every start with a truncated head row.

## Cause

The leader's check skipped a replica without a report. Every build applied the selection of a version that it lacked, and continued under its own rules. The head row's encoding depended on the version, and not on the build that wrote it.

## Fix

The selection needs all five replicas, or `--allow-unreachable-replicas`. A marker after it halts the released builds, this build halts at an unknown selection, and the state of a halted build opens after its upgrade. [version-selection](../version-selection.md) has the design, the rejected options and what remains.

## Test

`TestReplicaThatMissesTheSelectionHaltsUntilItIsUpgraded` upgrades the real programs of cb8afe3 and 36c4681 under load, with one replica down. `TestReleasedBuildsRefuseTheStateOfTheLatestVersion` starts them on a version 5 disk. `ledger/version_test.go` covers the head rows.

`TestUnsupportedVersionsNeverMakeReplicasDiverge` required the bug: that a replica continues after an unknown selection. `TestUnknownVersionHaltsAtItsSelectionAndAtItsState` replaces it. `FuzzApply` allowed a command of another format to stop the replica, and now allows that for no input.

## Cost

One rejected Raft command per selection, and per term of a cluster that has been upgraded. One byte in the head row. An upgrade with a replica down needs the override. Speed was not measured.
