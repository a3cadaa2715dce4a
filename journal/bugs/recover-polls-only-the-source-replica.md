# `referee recover` says that the replicas do not serve, if the restored replica stops

## Found by

A model that killed the leader during a recovery.

## Symptom

The replica with the restored backup stopped after the others had copied its ledger. They served, but the command waited for its `--timeout`, said that they "do not serve yet", and omitted the records that were not reinstated.

## Cause

`reportRecovery` polls only the endpoint of the chosen ledger.

## Fix

Open, and not attempted, because it was found shortly before the release. The message advises a repetition, which lists those records.

## Test

`TestKnownIssueRecoverPollsOnlyTheRestoredReplica` is an expected failure that needs a race.

## Cost

None.
