# Switching to a better backup during a pending recovery never ended

## Found by

A model that tested recoveries. It was reproduced in the referee's test cluster.

## Symptom

A recovery waited for operators. Administrators restored a longer backup on one replica, as the manual said, and all five accepted a recovery from it. None ever served, and `status` asked for more operators although all had responded.

## Cause

The other four had rebuilt the shorter ledger, and rejoined by themselves after each restart. A running replica does not rebuild, but it stored the new authorization, and waited for a ledger of that size.

## Fix

A leader refuses the validation of a recovery that names a longer ledger than its own, so the command starts it on no replica. The refusal and the manual say to start the other four with empty data directories, after which the recovery ends. `status` says the same if one was accepted anyway, from an earlier CLI or before the election.

Rejected: letting a running replica drop its log and rebuild. One that only lags cannot know that its peers serve, and would [lose what it has acknowledged](unused-log-replaces-committed-entries.md).

## Test

`TestLeaderOfAPendingRecoveryRefusesABetterBackup` and `TestStatusReportsABetterBackupThatTheLeaderLacks` fail without the fix. Both then follow the remedy, and read a key of the longer backup.

## Cost

A repetition of step 3 can be refused once if a follower is ahead of a deposed leader.
