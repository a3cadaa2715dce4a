# Any lost authority change blocked the replacement of a replica's key

## Found by

A model that tested the administrators' tools.

## Symptom

A disaster lost an unconfirmed `replace-vrf-key` or `change-administrators`, and a replica's key file. No replica adopted `replace-node-key`, so the recovery could not start.

## Cause

The replacement followed the lost change, and [the CLI resubmitted](lost-node-key-change-blocks-recovery.md) only lost replacements of a replica's key.

## Fix

The CLI also resubmits lost changes if the new change replaces a replica's key.

## Test

`TestRecoveryReplacesAKeyAfterALostVRFChange` in `cmd/keyforge`.

## Cost

The lost change takes effect after all. A replacement that finds the referee unavailable probes the replicas once more, for up to 10 s.
