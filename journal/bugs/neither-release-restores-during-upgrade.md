# During the upgrade, neither release restored a cluster with a lost operator

## Found by

A model that tested the fixes of witnesses and the upgrade on real processes.

## Symptom

A cluster of 0.5.0 had one lost operator, and so 30 witnesses. Its replicas lost their disks between steps 4 and 5. This release refused the restore and named the previous one, which no operator answered any more.

## Cause

The restore refused every ledger of version 6 that ends in a small set, because a selection [may have replaced that set](../witness-set-minimum.md). Operators switch back only when three replicas of 0.5.0 run.

## Fix

Once a small set of version 6 has denied a continuation, the restore asks every operator of the registry. It takes a segment that they do not deny, and so also passes a replaced set whose members deny what others have witnessed. It ends only if at most ten of them have not denied one. Any set of 31 or more then lacks its quorum, even with ten liars.

Two weaker rules failed on paper:

| rule | fault |
|---|---|
| X denials of the set that a selection at the ledger's end would start | Missing entries may hold returns and removals, which give the real selection other members |
| Denials of the whole registry alone | Operators that the missing entries admit could have acknowledged in their place |

So the selection is also refused while a member of its set has an admission that a small set has yet to witness.

## Test

`TestRestoreEndsInASmallSetThatThePoolHasNotReplaced`, `TestRestoreDoesNotEndInAReplacedSet` and `TestRestoreOfASmallSetNeedsTheDenialsOfThePool` fail without the fix. They replace the test of the unconditional refusal. `TestSelectionWaitsForAnAdmissionThatASmallSetHasNotWitnessed` fails without the selection's condition. The script passes.

## Cost

- Such a restore waits up to 10 s for each group of absent operators. It still refuses if more than ten are absent, removed ones included. The manual describes how to reach 0.5.0 then.
- A stuck cluster with an unwitnessed admission needs its small set or the last resort. A stuck referee of 0.5.0 refuses admissions once its read lease has expired, which takes 10 s.

## Operators on two releases

Before step 4, operators that restarted during a disaster switched to this release, and the others did not, so neither restore reached a quorum. A restore answers probes as one replica. That now switches a node to this release, once no replica has reported the previous one in three consecutive probes. One compromised replica gains nothing by it: a node runs this release after any restart without a quorum, and returns when the replicas do.

`TestSupervisorFollowsAMinorityThatNoReplicaOpposes` fails without that. On real processes, with 11 of 31 operators restarted, the first restore took 8 s and lost nothing.

## Limits

The bound of ten assumes that the selection's set has 31 members. It has fewer if unwitnessed entries leave under 21 operators, and is then as weak as the set after such a last resort.
