# A second recovery dropped revocations after a replica key was replaced

## Found by

A model that tested the recovery.

## Symptom

After a recovery and the replacement of a replica key, a second recovery neither listed nor reinstated a confirmed revocation and a new spending key. It called the list complete.

## Cause

Operators keep the records of the abandoned branch, which the replaced key had certified. The replica ended an operator's response at the first invalid entry of any page but the last, and counted that response as complete.

## Fix

The replica skips an invalid entry and continues, so a response is complete only with its last page.

Rejected: skipping only what replaced keys have certified, and discounting an operator with any other invalid entry. All honest operators hold the same entries, so one that a replica cannot verify would block the recovery, even with an override.

## Test

`TestEntryWithoutAValidCertificateHidesNoLaterRecord` in `internal/replica/referee/inventory`. It removes a signature in transit; the script on real processes replaces the keys.

## Cost

A faulty operator can keep a replica verifying pages while a recovery or listing runs. Pages are verified one at a time and in order of arrival, with one per operator queued, so that takes one core and starves nobody. Not measured.
