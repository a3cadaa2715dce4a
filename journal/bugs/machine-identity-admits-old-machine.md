# An empty disk or a new hostname let the old machine take over

## Found by

A model that tested 05dc299e with real processes.

## Symptom

The steps of [an earlier bug](missed-address-lets-old-machine-take-over.md) still lost a key if the old machine had an empty disk, or if the replacement had restarted with another hostname. At protocol version 3, lost machines with empty disks stopped recovered replicas.

## Cause

A disk that had not rejoined under the machine's current identity started a new generation from the clock. It neither yielded to an earlier generation, nor sent the proof of its own.

## Fix

An empty disk has the lowest rejoin number, so the replacement [objects](../machine-generations.md#objections) to it, under any hostname. It also keeps the generation that its peers know.

## Test

`TestOldMachineWithAnyDiskYieldsOnlyToLiveReplacement/empty` fails without the fix. The script `lost-machines-stop-version-3` also starts three lost machines with empty disks.

## Cost

That of [the same fix](only-process-exits-at-every-start.md#cost).
