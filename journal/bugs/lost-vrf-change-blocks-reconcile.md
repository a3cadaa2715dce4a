# A lost VRF change blocks `key reconcile --accept-loss`

## Found by

A model that tested the recovery.

## Symptom

Once a key exists under the repeated replacement, a profile with the lost one fails with "the offset proof is invalid".

## Cause

The command verifies the keys before it drops the lost authority changes.

## Fix

Open, and not attempted. Delete the `.authority` file of the profile.

## Test

`TestKnownIssueLostVRFChangeBlocksReconciliation` in `cmd/keyforge`, an expected failure.

## Cost

None.
