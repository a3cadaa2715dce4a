# Pruning hid an offense from a member that was cut off

## Symptom

A member finds a dealer's second header, or a false justification of its share, only in its session's record. If it was cut off until that generation was pruned, the cheater stayed in the pool.

## Cause

A generation became prunable once 21 members had confirmed its successor. Nothing waited for the other ten. Two more paths lose the same comparison: the outcome stream omits generation 0 once generation 1 is pruned, and the ledger refuses late headers of a listed generation, also for its aborted sessions.

## Fix

Each heartbeat carries the ledger index up to which two replicas have reported the operator's outcomes, but [none beyond](late-header-stops-pruning.md) an unsettled late header. The leader withholds a generation from its lists until every member of its disputed or aborted sessions has passed them, or has left the pool. No ledger rule changes, so a lying leader can still list early.

| option | outcome |
|---|---|
| Never prune a disputed generation | Rejected. One offline member would cost disk space for good |
| List nothing beyond the slowest operator's index | Rejected, although it is one comparison. One operator could stop all pruning |
| Ignore operators that count as lost | Rejected. The bug would remain for a longer outage |
| Members sign their checks, and the ledger requires them | Rejected. It adds 31 signatures to each disputed reshare |
| **Withhold only the keys concerned** | Chosen. The leader walks the prunable entries with a cursor, and pauses 5 ms per withheld entry between passes |

A faulty operator can keep the keys whose reshares it disputes from being pruned until it is removed. That is a tenth of all keys in a pool of 300, at the disk use of 0.4.0.

## Tests

`TestMemberThatWasCutOffConvictsInASupersededGeneration`, `TestGenerationStaysUntilItsLateHeaderIsSettled` and `TestGenerationsAreWithheldUntilTheMembersHaveCheckedThem` fail without the fix.

The earlier expected failure proved nothing: its partition also dropped the message with the second header, so it would have failed without any pruning. That showed only when the fix did not make it pass.

Three tests needed a holder that misses a pruned generation, which an outage no longer causes. Their assertions are unchanged, and their holder now returns with an old disk or reports a false index: `TestHolderThatMissedAPrunedRemovalStillErasesItsShare`, `TestLateHeaderOfAPrunedGenerationIsSettled` and `TestPrunedClusterKeepsEveryKeyWithoutItsArchive`.
