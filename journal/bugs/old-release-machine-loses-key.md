# A replaced machine that runs 36c4681 took over, and lost a key

## Found by

A model that tested the [objections](../machine-generations.md#objections) with real processes. The bug precedes them.

## Symptom

A replica on 36c4681 was replaced by a machine with this build while two peers were down, and a key was issued. The other two peers restarted on snapshots, and the old machine, which was not disabled, started again. `key get` then exited with status 4, although the replacement ran throughout.

## Cause

An older build sends no claim, and `confirmSender` confirmed any of its boots. Peers that dialed the old machine therefore counted its log in the cold rejoin, as a third old disk.

## Fix

The peers [object in place of the replacement](../machine-generations.md#older-builds). A stored incarnation alone would not have helped: these four peers do not know the replacement's, and the old machine's own precedes a legitimate rollback.

## Test

`TestOlderBuildDoesNotSupersedeLiveReplacement` and `TestOlderBuildFollowsStoppedProcessUnlessUpgradeIsFinal` fail without the fix. The script `old-release-machine-loses-key` in `internal/testbed/knownissue` lost the key in 4 of 4 runs before it, and must now pass.

## Cost

A replica's rollback takes up to 750 ms longer. A replica that was rolled back, and then missed the selection of version 5, waits until it is upgraded instead of halting, and its peers log why. No format changes.
