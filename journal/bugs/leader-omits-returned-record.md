# A compromised leader omits a returned record in a recovery

## Found by

A model, while it designed [the recovery](../lossy-recovery.md).

## Symptom

Every operator returns a revocation, and the recovered referee serves without it. `referee recover` then lists it as not reinstated, because it asks two replicas.

## Cause

The leader proposes the returned records, and then the recovery. A follower serves once it has applied that, whatever its own collection holds.

## Fix

Open. Administrators must replace that replica, and repeat what is listed. These options were reasoned about, not built:

| option | outcome |
|---|---|
| A follower does not serve while its collection has a record that the ledger would accept | One operator could stop all followers, by returning a record to them and not to the leader. It also needs followers to forward records, a reinstatement that continues after the recovery's record, and each follower to wait for its own quorum |
| The administrators sign the listed records, and the ledger requires them before the recovery | It changes the signed action and its command. The ledger rightly rejects some returned records and stores no rejection, so it cannot tell those from omitted ones |

## Test

`TestLeaderCannotOmitAReturnedRevocation`, an expected failure. It also requires that a follower lists the record.
