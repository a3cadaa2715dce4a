# A restored replica follows an abandoned authority change

## Found by

A model that tested the recovery.

## Symptom

After a second recovery, a removed administrator read the status and downloaded the ledger. After `key reconcile --accept-loss`, creates failed with "the offset proof is invalid".

## Cause

A replica without its `.authority` file adopts the first change that an operator sends, and keeps it although its ledger reinstates the confirmed one with that number.

## Fix

Partial. The API refuses an administrator or forwarding replica whose key the ledger has removed. Open: the replica still follows the abandoned change on its links and reports it to clients, and the recovery wrongly advises repeating the confirmed changes.

## Test

`TestAbandonedAuthorityChangeReadmitsNoAdministrator` in `internal/replica/apiserver`, with an expected failure for the open part.

## Cost

One more search of the parties per request of an administrator or replica.
