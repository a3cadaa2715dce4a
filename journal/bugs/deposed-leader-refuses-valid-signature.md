# A replica gave final answers from a stale ledger

## Found by

The history checker, in a random run. A model found the other methods by reading.

## Symptom

For up to 3 s, a leader that was cut off refused a valid `Sign` with `REJECTED`, which no client retries. It did the same with administrator actions, exports and cancellations, and it confirmed an action whose effect only its stale ledger still had. A lagging replica rejected a later authority change, after which the CLI deleted its `.pending` file.

## Cause

The leader checks a command against its own ledger before it proposes it. Only a proposal shows that it still leads, and a rejected or already applied command gets none.

## Fix

One interceptor, `refusalConfirmer`, covers every method. If a call ends with a final refusal and has passed no read barrier, it passes one. Without a quorum the result is `NO_QUORUM`. If the ledger or the caller's rights have changed meanwhile, the handler runs again. A stream passes the barrier first. Only `RecoverReplica`, `ListMissingKeys` and `TransferLeader` are exempt, because they concern one replica and must answer without a quorum.

The three methods that can succeed without a proposal or a barrier now pass one on the leader: `SubmitAdminAction`, `AuthorizeExport`, and a `TransferLeader` whose source no longer leads.

Rejected without being built: a barrier in `CheckAndPropose`. It misses the checks before that call, such as the caller's role, and every invalid message of an operator would cost a round of heartbeats.

## Test

`TestDeposedLeaderGivesNoFinalAnswer`, `TestRefusalFromAStaleLedgerIsDecidedAgain`, `TestLaggingReplicaDoesNotRejectALaterAuthorityChange` and `TestNewAdministratorIsNotRefusedByAStaleReplica`. `TestOnlyARefusalWaitsForAReadBarrier` guards the cost.

## Cost

A valid create or signature pays nothing. A refusal, a stream, an administrator action and an export authorization each take one more barrier. On a busy ledger a refused request is checked twice, and a refused signature then counts twice in `keyforge_referee_signature_failures_total`. Without a quorum, a request that the ledger would refuse gets `NO_QUORUM`. Not measured. No format changes.
