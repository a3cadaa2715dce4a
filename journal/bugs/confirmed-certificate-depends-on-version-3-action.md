# A recovery loses a confirmed certificate that depends on a version 3 action

## Found by

A model that tested the fix of [other-form-confirms-version-3-action](other-form-confirms-version-3-action.md).

## Symptom

A tenant was revoked at version 3, after the latest recorded backup, and got another certificate at version 5. After a restore, that certificate had no access, and was listed as not reinstated. A rotation after a lost addition did the same.

## Cause

An addition is valid only beside the tenant's other active certificates, and no operator stores the version 3 records that changed those.

## Fix

Open, and not attempted, because it was found shortly before the release. The API could withhold its confirmation until a backup holds every action for that tenant. `status` asks for that backup.

## Test

`TestKnownIssueRecoveryLosesACertificateThatDependsOnAVersion3Revocation` is an expected failure.

## Cost

None.
