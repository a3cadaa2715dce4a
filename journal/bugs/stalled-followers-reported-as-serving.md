# A recovery with stalled followers was reported as complete

## Found by

A model that tested 829ef800, the followers' [check for omitted records](leader-omits-returned-record.md). No release has the bug.

## Symptom

Four replicas had moved, and 11 of 31 operators kept the outdated addresses, so a quorum of operators reached only the leader. `referee recover` said that the referee serves again, but the four followers stayed unready, and `key reconcile` and `sign` exited with 3. `status` did not show their problem, and its remedy, `--accept-responses`, was ignored or refused.

## Cause

Followers neither served nor signed until one of them had heard from a quorum of operators. The leader served after its own check, and the commands take its state for the referee's. A replica that serves refuses a repeated recovery.

## Fix

829ef800 is reverted, so a replica serves once its ledger records the recovery. These options were reasoned about, not built:

| option | outcome |
|---|---|
| The leader also waits until two peers have signed | It corrects the reports, but an honest recovery with a quorum's records still stalls. Ending that with `--accept-responses` records that revocations may be lost |
| After a timeout, a follower checks the records that it has | Its signature then no longer shows that a quorum's records were checked, on which the other followers rely. It also keeps the stall under a leader of an earlier release, which discards forwarded records |

## Test

`TestFollowersWithoutOperatorsCompleteARecovery`. With 829ef800, one replica of five serves in the case without a reached follower.

## Cost

A compromised leader can again omit a revocation, which `referee recover` then lists.
