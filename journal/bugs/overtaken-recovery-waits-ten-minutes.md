# A recovery that another had overtaken waited for ten minutes

## Found by

`TestExitStatusOfARecoveryMatchesTheLedger`, whose two concurrent last resorts hung once on a busy machine. The replicas' logs were not kept.

## Symptom

`referee recover --accept-loss` printed nothing until its timeout.

## Cause

Each run takes its term from the clock, so two runs can differ. A sweep of 75 timings in virtual time found two outcomes that make a run wait. If the replicas serve the earlier recovery when the later one arrives, they ignore it, and the command waited for a term that never came. If it reaches a follower just before that one applies the earlier recovery, it fences the witnesses and can never be recorded.

## Fix

In the first case the command now exits with 3 at once, and a repeat reports that the referee serves. For the second, replicas send a last resort as a fence only once their ledger records it, which loses nothing because it promises no completeness. A replica that applies one drops any other from the same ledger, and ignores its notices.

## Test

`TestRecoveryFailsIfTheReplicasRejoinWithoutIt`, `TestLastResortThatReachesALaggingFollowerIsDropped`, and `TestConcurrentLastResortsLeaveAServingReferee` for 30 timings.

## Cost

Lost machines can certify entries until the last resort is recorded, a second or a peer rebuild later than before. Each operator that connects gets the fence again until the replica restarts.
