# A compromised leader omitted a returned record in a recovery

## Found by

A model, while it designed [the recovery](../lossy-recovery.md).

## Symptom

Every operator returned a revocation, and the recovered referee served without it. `referee recover` then listed it as not reinstated, because it asks two replicas.

## Cause

The leader proposes the returned records, and then the recovery. A follower served once it had applied that, whatever its own collection held.

## Fix

After the recovery's record, each replica waits for its own quorum of operators, and checks that the ledger would accept none of their records. Until then it neither serves nor signs a checkpoint that covers the recovery, so operators do not follow that ledger. Two cases would have stalled an honest recovery:

| case | rule |
|---|---|
| An operator returns a record only to followers | They send it to the leader, which proposes it after the recovery. It stops accepting such records once two peers have signed |
| A follower reaches too few operators | It serves once two peers have signed the recovery, because one of them is honest and has checked |

A first version also reinstated the certificates that an honest leader omits after an earlier recovery, which `TestRevocationOutranksOnlyTheLostCertificatesBeforeIt` caught. The check now skips certificates and addresses once there has been one.

**Still open for a completed closing and for enrollments.** The recovery's record voids or cancels them, so they cannot follow it, and a follower that insisted would never serve after the first case. Checking before that record would need followers' signatures in it. A leader can also reorder records so that the ledger rejects one. All of these are listed.

## Test

`TestLeaderCannotOmitAReturnedRevocation` and `TestRepeatedRecoveryReinstatesAnOmittedRevocation`. `TestRecordThatOnlyFollowersReceiveIsReinstated` and `TestFollowersWithoutOperatorsCompleteARecovery` cover the two cases. `TestKnownIssueLeaderOmitsAReturnedClosing` is an expected failure.

## Cost

A quorum of operators must reach two replicas, not one. If some operators are absent, followers can serve up to 3 s later. A leader of an earlier release discards forwarded records, so `status` then asks to stop it.
