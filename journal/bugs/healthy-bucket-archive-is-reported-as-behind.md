# A current archive in a bucket was reported as behind

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

`status` reported a lag of 30 s, and the expression of `KeyforgeArchiveBehind` was mostly true.

## Cause

A replica learns the archive's size from its next request. With one request per 5 s and five replicas, that came up to 30 s after an entry. The interval and both limits were unrelated constants.

## Fix

During each pause, the archive reports its size to every replica at once. The limit of `status` derives from `protocol.ArchivePollInterval`, and a test ties the alert to it.

## Test

`TestEveryReplicaLearnsTheSizeOfABucketWithinOneInterval` fails without the fix. `TestAlertAllowsTwoPollIntervals` reads the rule. `scripts/check-alerts` now runs in CI, for about 150 s. Unrun, it had come to wait for an alert that a pool of 31 no longer raises.

## Cost

One more request per replica every 5 s.
