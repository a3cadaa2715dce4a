# A stored activation stalls repair

## Found by

A model that tested the fix of [lost-pin-freezes-recorded-key](lost-pin-freezes-recorded-key.md).

## Symptom

A tenant enrolled after its first key. Later 23 of 56 operators stopped, and the replicas restarted. The key stayed at 23 live holders. `key reshare` advised `referee backup`, which recorded nothing.

## Cause

Every reshare that pins a key waited until a quorum of operators or a recorded backup held the activation. A restarted replica has no confirmations of offline operators, and an activation was no reason to record a backup.

## Fix

A repair, for lost or removed holders or for failed possession checks, does not wait. A tenant's reshare and a rotation still do, and an archive now records a backup after an activation, which ends that wait. No ledger rule changes.

A repair without a pin was rejected: the ledger selects the pin, and clients refuse an unpinned session after the activation.

## Test

`TestRepairDoesNotWaitForTheRetentionOfTheActivation` and `TestActivationNeedsARecordedBackup` fail without the fix.

## Cost

A repair can pin a key to an activation that a recovery then loses. If the tenant enrolls other keys after that, the key can only be exported. Each delayed activation adds a backup record.
