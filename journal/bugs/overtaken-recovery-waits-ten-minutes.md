# A recovery that another had overtaken waited for ten minutes

## Found by

`TestExitStatusOfARecoveryMatchesTheLedger`, whose two concurrent last resorts hung once on a busy machine. The replicas' logs were not kept.

## Symptom

`referee recover --accept-loss` printed nothing until its timeout.

## Cause

Each run takes its term from the clock, so two runs can differ. A sweep of 75 timings in virtual time found two outcomes that make a run wait. If the replicas serve the earlier recovery when the later one arrives, they ignore it, and the command waited for a term that never came. If it reaches a follower just before that one applies the earlier recovery, it fences the witnesses and can never be recorded.

## Fix

In the first case the command now exits with 3 at once, and a repeat reports that the referee serves. The second case is a [known issue](../../docs/known-issues.md).

## Test

`TestRecoveryFailsIfTheReplicasRejoinWithoutIt`, and `TestKnownIssueConcurrentLastResortsStopTheReferee`.

## Cost

None.
