# A recovery missed a confirmed revocation

## Found by

A model that tested the restore.

## Symptom

`revoke-tenant` succeeded while the pool counted as lost. A recovery then listed nothing, and the revoked tenant created a key.

## Cause

The operators that confirmed a record and those for which a recovery waited were majorities of different pools. They shared one operator at best, which could have an empty disk. A recovery of a version 3 backup waited for no operator at all, although version 4 had been selected later.

## Fix

Both sides use one [quorum](../confirmation-quorum.md), whose sets share at least 11 operators. A recovery below it needs a signed override.

## Test

`TestConfirmedRevocationSurvivesTheLeastOverlap`, `TestLaterAdmissionsAloneConfirmNothingUntilABackupHoldsThem`, `TestRetirementsAfterTheBackupDoNotLowerTheResponseCount` and `TestRecoveryOfAVersion3BackupWaitsForOperatorsThatConnectLate`. The original script was ported to try accepting the tenant's loss, since the suspension of creates would hide a lost revocation; it still shows the bug at 36c4681.

`TestRecoveryDoesNotWaitForLostOperators` encoded the bug. `TestRecoveryWithoutLostOperatorsNeedsASignedOverride` replaces it: the same pool recovers with the override, and not with fewer responses than that names.

## Cost

A confirmation and a recovery need 21 of 31 operators instead of 16, or 156 of 300 instead of 151, and lost operators count. The latency was not measured. No format or protocol changes.
