# During an outage, a clean host reported a refused replacement like a pending one

## Found by

A model that tested the fixes of other testers' finds.

## Symptom

With 11 of 31 witnesses paused, `spending-key enroll` with a wrong recovery key exited with 3. Its error lacked "repeat it now", so the runbook said that the replacement was in effect. The leaked key still signed.

## Cause

The fix for a first enrollment in an intermittent outage returned the error of the next read, on a host without a chain. Another fix made that phrase the runbook's criterion.

## Fix

That error says that the attempt has changed nothing, and to repeat it now.

## Test

`TestFirstEnrollmentDuringAnIntermittentOutageCanBeRepeated` fails without the fix.

## Cost

None.
