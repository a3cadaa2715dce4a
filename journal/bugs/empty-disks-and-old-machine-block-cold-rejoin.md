# Two empty disks and a replaced machine blocked a cold rejoin

## Found by

A model that tested restarts with real processes.

## Symptom

A replaced machine had returned, and waited. All five replicas restarted, two of them with empty disks, and the referee never served.

## Cause

The two dialed the old machine, and a replica sends only on its dialed link. The old machine [did not answer them](empty-disks-let-old-machine-take-over.md), but kept the links open. So they completed no handshake with the replacement, which a cold rejoin needs.

## Fix

They relay the replacement's [objection](../machine-generations.md#objections) to the old machine, which exits. They then send on the links that the replacement has dialed.

## Test

`TestPeersWithOldOrEmptyDisksDoNotAdmitOldMachine/restarted=3,old=false` fails without the fix.

## Cost

That of [the same fix](missed-address-lets-old-machine-take-over.md#cost).
