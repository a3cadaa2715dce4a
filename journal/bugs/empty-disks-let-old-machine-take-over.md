# Two empty disks let a replaced machine stop its replacement

## Found by

A model that tested [the rule of two challengers](one-peer-lets-old-machine-stop-replacement.md) with real processes.

## Symptom

A replaced machine had returned, and waited. Two other replicas then started with empty disks. The replacement exited, the old machine's disk completed the cold rejoin, and a key that only the replacement held was lost.

## Cause

A replica with an empty disk dials the configured address, which was still the old machine's. Two such peers were enough challengers.

## Fix

A process answers challenges once two peers that have applied more than the genesis challenge it, or all four do. A rejoin with fewer such peers needs all four anyway.

**Not covered:** two peers with a history still admit the old machine if neither has a dialed link to the replacement within the same 2 s. Its service must be disabled, as the manual says.

## Test

`TestTwoEmptyDisksDoNotAdmitRestartedOldMachine` fails without the fix.

## Cost

At the first start and after a disaster, no handshake completes before all five replicas run. No format changes.
