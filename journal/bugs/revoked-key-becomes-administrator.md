# A revoked key was accepted in another role

## Found by

A model that tested the administration.

## Symptom

A revoked tenant's or auditor's key became an administrator's, and a removed administrator's an auditor's.

## Cause

A new administrator's key was compared only with operators' keys, and a new identity not with former administrators'.

## Fix

Replicas refuse both before the proposal, so stored ledgers replay unchanged. A current administrator that is revoked as a tenant stays listed.

## Test

`TestRevokedKeyGetsNoOtherRole`.

## Cost

None.
