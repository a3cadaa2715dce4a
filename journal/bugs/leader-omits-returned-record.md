# A compromised leader omits a returned record in a recovery

## Found by

A model, while it designed [the recovery](../lossy-recovery.md).

## Symptom

Every operator returns a revocation, and the recovered referee serves without it. `referee recover` then lists it as not reinstated, because it asks two replicas.

## Cause

The leader proposes the returned records, and then the recovery. A follower serves once it has applied that, whatever its own collection holds.

## Fix

Open. Administrators must replace that replica, and repeat what is listed.

**829ef800 was an attempt, and is reverted.** After the recovery's record, each replica waited for its own quorum of operators, and checked that the ledger would accept none of their records. Until then it neither served nor signed a checkpoint that covers the recovery. It sent omitted records to the leader, which proposed them after the recovery, and it skipped the check once two peers had signed.

That protected revocations, removals and spending keys. It did not protect a completed closing or an enrollment, which cannot follow the recovery's record, nor a record that the leader reorders so that the ledger rejects it. It also had to skip certificates and addresses after an earlier recovery, because an honest leader omits some. And it [stalled an honest recovery](stalled-followers-reported-as-serving.md) whose operators reach only the leader. That needs no compromised node and was reported as a success, whereas an omission is listed. A model that tested it also suspected a race, which was not reproduced: followers forward a late addition of a tenant 500 ms before its revocation, and if two peers sign in between, only the addition returns.

Another option was reasoned about, not built: the administrators sign the listed records, and the ledger requires them before the recovery. It changes the signed action and its command. The ledger rightly rejects some returned records and stores no rejection, so it cannot tell those from omitted ones.

## Test

`TestLeaderCannotOmitAReturnedRevocation`, `TestKnownIssueLeaderOmitsAReturnedClosing`, `TestKnownIssueLeaderOmitsAReturnedEnrollment` and `TestKnownIssueLeaderReordersReturnedRecords`, all expected failures. They also require that a follower lists the record.
