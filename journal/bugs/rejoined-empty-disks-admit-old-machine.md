# Replicas with old or refilled disks admitted a replaced machine

## Found by

A model that tested restarts with real processes.

## Symptom

A replaced machine had returned, and waited. Two other replicas started with empty disks, or with copies from before the replacement. The replacement exited as superseded.

## Cause

Both dialed the configured address, which was the old machine's. They [counted as challengers](empty-disks-let-old-machine-take-over.md) as soon as they had any history, even one without the new address.

## Fix

The old machine exits on the replacement's [objection](../machine-generations.md#objections).

## Test

`TestPeersWithOldOrEmptyDisksDoNotAdmitOldMachine` fails without the fix.

## Cost

That of [the same fix](missed-address-lets-old-machine-take-over.md#cost).
