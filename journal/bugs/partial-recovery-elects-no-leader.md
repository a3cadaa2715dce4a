# A recovery that reaches two of three empty replicas elects no leader

The replicas alone cannot end this if the third has restarted since the recovery was proposed. `referee recover` [now does](#the-command-signs-again).

## Found by

A model that reviewed [the fix that causes it](unused-log-replaces-committed-entries.md).

## Symptom

Two replicas run with entries, two have finished a recovery, and the fifth is empty and has missed it. None leads until the recovery is repeated, as the command's error asks.

## Cause

The survivors never vote for the start of a later log, and the fifth replica has no permission to rebuild.

## Fix

Replicas already pass a pending recovery to each other. A replica now treats that copy as the administrators' request, with the same checks: the signatures, the expiry, and its own unused nonce. So it does nothing that a delayed request could not cause. It applies the copy outside its loop, so an authorization no longer replaces a pending one with a later term.

A restarted replica has another nonce. With an empty disk, nothing that it sees distinguishes its case from the second row below, so only a new signature can authorize it.


| option | why not |
|---|---|
| The survivors vote for the later log | That lost a committed entry |
| The empty replica follows two peers on one unused log, or their `RecoveryNotice` | It sees the same messages if three replicas have served on the earlier log, and it has lost its disk since. It would then drop their commits. `TestUnusedLogWaitsForARecoveryAfterAnotherDiskIsLost` has that case |

## Test

`TestReplicaThatMissesARecoveryReceivesItFromItsPeers` uses real processes, and hangs without the fix. `TestLateAuthorizationDoesNotReplaceALaterPendingRecovery` fails without its part. `TestKnownIssueSurvivorsWithAnUnappliedEntryJoinAPartialRecovery` is the expected failure for a replica without a valid authorization, and shows that a repetition ends the wait.

## Cost

A compromised replica can start a signed recovery that the command has only validated, until it expires. It could already make that one pending on all replicas.

## The command signs again

While `referee recover` waits, it checks every 2 s whether a replica refuses the authorization although all others have its ledger and none has a leader. It then repeats all of its steps. With `--proposal`, that ends with the request for a new proposal, instead of a wait of ten minutes.

The first attempt failed on real processes: a repeated last resort chose a new term, which the two rebuilt replicas ignore, so there were three logs and no leader. The repetition now keeps its term if the ledger is the same and at most two replicas have restarted. A separate command cannot know that the term is unused, so after an interrupted one, all five replicas must be stopped and started first.

`TestRecoveryStartsAgainIfARestartedReplicaPreventsTheElection` covers the detection. On real processes, with two running survivors and a replica that was wiped again just after the signature, the referee served with all 60 keys.

## A survivor becomes the third

A running replica used to ignore a recovery that it had received. It now keeps it until it knows a leader. After 30 s, it rebuilds if exactly two peers have started that log, all peers are reachable, and the rebuild drops nothing: it has applied every command of its log, no peer has applied more, and the signed checkpoint extends its ledger. That is what its restart and a repetition would do, with more conditions. The [vote that was undone](unused-log-replaces-committed-entries.md) lacked the first of them.

`TestRunningSurvivorsElectOneOfTwoRebuiltReplicas` fails without this, and `TestFollowerWithAnUnappliedCommitFollowsNoStalledRecovery` without that condition. A first version also required the entries without a command to be applied, and never started: the surviving leader had appended the rejoins of the empty replicas.

If both survivors have an unapplied command, as after a disaster under load, they still wait. The fifth replica may have committed it before it lost its disk, and dropping that condition lost such a commit in the test. `TestKnownIssueSurvivorsWithAnUnappliedEntryJoinAPartialRecovery` shows it.
