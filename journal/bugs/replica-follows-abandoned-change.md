# A restored replica follows an abandoned authority change

## Found by

A model that tested the recovery.

## Symptom

After a second recovery, a removed administrator read the status and downloaded the ledger. After `key reconcile --accept-loss`, creates failed with "the offset proof is invalid".

## Cause

A replica without its `.authority` file adopts the first change that an operator sends, and keeps it although its ledger reinstates the confirmed one with that number.

## Fix

A replica replaces its change with a conflicting one in two cases:

- Over half of the pool sends that one, and the ledger does not contradict it. That many operators have stored every confirmed change. This precedes the recovery, whose links, authorization and returned records all depend on the authority.
- Its ledger commits a change of the other chain.

It then stores and announces the new chain, redials the keys that are valid again, and collects the returned records again. Among records without a proof of their branch, a change that the replica does not follow is proposed last. `status` keeps reporting the conflict.

| rejected | why not |
|---|---|
| Seed the authority from the restored ledger | The backup can precede both changes |
| Always follow the ledger | Starting on a backup of the abandoned branch would overwrite a surviving file, and readmit removed administrators. So while the two conflict, the API still refuses a key that either has removed |
| Let operators and coordinators follow a certified change | The abandoned change is certified too, so one replica could replay it. They keep the manual repair, and clients `key reconcile --accept-loss` |

**Open:** a ledger cannot drop a change. If the backup itself holds the abandoned one, the confirmed ones cannot be reinstated.

## Test

`abandoned_authority_test.go` in `internal/replica/referee/inventory`, `internal/replica/apiserver` and `cmd/keyforge`, and `TestHandshakeOmitsADroppedChange`. `TestKnownIssueBackupHoldsAnAbandonedChange` is an expected failure.

## Cost

During a conflict, a replica verifies one change per message of an operator that follows the other chain, and keeps that operator's changes in memory.
