# A recovery that reaches two of three empty replicas elects no leader

Open.

## Found by

A model that reviewed [the fix that causes it](unused-log-replaces-committed-entries.md).

## Symptom

Two replicas run with entries, two have finished a recovery, and the fifth is empty and has missed it. None leads until the recovery is repeated, as the command's error asks.

## Cause

The survivors never vote for the start of a later log, and the fifth replica has no permission to rebuild.

## Options

| option | why not |
|---|---|
| The survivors vote for the later log | That lost a committed entry |
| The empty replica follows two peers on one unused log, or their `RecoveryNotice` | It sees the same messages if three replicas have served on the earlier log, and it has lost its disk since. It would then drop their commits. `TestUnusedLogWaitsForARecoveryAfterAnotherDiskIsLost` has that case |
| It follows a notice that names its own recovery nonce | Probably safe, and not built: only the API server knows the nonce, and it does not help a replica that has restarted |

## Test

`TestRunningSurvivorsElectOneOfTwoRebuiltReplicas` is an expected failure. It also shows that a repetition ends the wait.
