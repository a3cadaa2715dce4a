# Lost machines stopped the operators and coordinators that dialed them

## Found by

A model that tested the fixes of the recovery. The model that fixed it found the lost revocation.

## Symptom

After a recovery, the lost machines returned, and nodes reached them under the replicas' keys.

- Operators stopped at a fork, also after those machines were disabled.
- They later confirmed a revocation without storing it, and a second recovery lost it.
- They accepted an erasure that only the abandoned branch held.
- A coordinator with links to both groups followed the lost leader.

## Cause

A node knew of the recovery, but not which of its links led to that branch. An operator's position in the retained records is a ledger index, which the longer, abandoned branch advanced.

## Fix

Every replica already sends its latest certified recovery on each new link, and every 10 s. A node now remembers that term for each link. From a replica that has not proven the recovery that an operator follows, the operator takes no proof of a fork, no retained record and no erasure. All nodes prefer the leader that has proven the later recovery. Both branches of a later fork hold the recovery, so that fork still stops operators.

| rejected | why not |
|---|---|
| Compare the leader's term with the restart term | A repeated recovery records a later term than its log has |
| Follow no leader without the proof | A restarted replica needs a certified checkpoint first, and a recovery with a lower term would never be served |

**Not covered:** a node that dials only lost machines has no link to the referee. Three lost machines still serve clients that dial them, and holders accept the requests that they certify. At version 3 no record names a recovery. So administrators must still disable lost machines.

## Test

Each of these fails without its part of the fix:

- `TestLostMachinesDoNotStopAnOperatorThatDialsThem`
- `TestOperatorThatDialedLostMachinesStoresWhatItConfirms`
- `TestErasureFromAReplicaWithoutTheFollowedRecoveryIsIgnored`
- `TestLostMachinesDoNotDisplaceTheRecoveredLeader`

`TestForkAfterARecoveryKeepsAConfirmedReplacement` requires the stop at a later fork. `TestKnownIssueLostMachinesStopAnOperatorAtVersion3` and `TestKnownIssueLostMachinesStopAnOperatorBeforeItFollowsTheRecovery` are expected failures.

## Cost

A page that arrives before its replica's proof is requested again after 500 ms. If replicas are rolled back to before a recovery, operators refuse their ledger, but record no fork.
