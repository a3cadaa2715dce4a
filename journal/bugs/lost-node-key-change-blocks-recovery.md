# A lost replacement of a replica's key blocked the recovery

## Found by

A model that tested the recovery.

## Symptom

A disaster lost an unconfirmed `replace-node-key` and the new key file. The profile refused the old key, and no replica adopted another replacement.

## Cause

The next change followed the lost one, which only the profile held.

## Fix

If a submitted authority change finds the referee unavailable, the CLI resubmits the predecessors that every responding replica lacks, and then the change. It does so only if they, or [the change itself](lost-change-blocks-key-replacement.md), replace the key of a replica, and no conflict is known.

## Test

`TestRecoveryReplacesTheKeyOfALostAuthorityChange` in `cmd/keyforge`.

## Cost

Such a command takes a second timeout, and up to 10 s per lost change and per probe of the replicas.
