# The rejoin by witnesses allowed two leaders

## Found by

A model that tested commit 8443c045 on real processes. No release has that commit.

## Symptom

| trigger | result |
|---|---|
| Two replicas are partitioned from their peers, and a replaced machine boots beside them. The ledger is idle for 30 s | Two leaders. The two replicas answer 404 for an acknowledged key, and serve a revoked tenant. After the partition, their term wins, and all five answer 503 |
| Two replicas are partitioned, and a third hangs and is replaced. Its old process resumes beside the two | Two leaders in one term, and the same stale reads. The two never serve again |
| Two replicas hang after a change of the leader. The others rejoin, one on a snapshot from before that change | The two follow the new leader, and apply nothing. One more restart stops the referee |
| Ten witnesses store an unacknowledged entry, and three replicas rejoin without it | Those ten stay conflicting, so one more absent operator stops writes |

## Cause

The [rule](../rejoin-without-all-replicas.md) compared a log with the witnesses, and fenced nobody. It also let a running replica's promise expire, on which the admission of its replacement relies. The last two results follow from dropping commits that an absent replica or a witness still holds.

## Fix

The rule is removed, with its partial polls, expiring promises, jumps of the term and the reads' wait for a term.

## Test

`TestOldMachineBesideTwoPartitionedReplicasFormsNoQuorum` and `TestReplacedProcessFormsNoQuorumWithTheReplicasThatItHasExcluded` both found a second leader with the rule, and a stand-in for the witnesses.

## Cost

After three replicas have stopped, [all five must run](restart-needs-all-five-replicas.md), as in 0.5.0.
