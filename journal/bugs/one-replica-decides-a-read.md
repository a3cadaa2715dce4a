# One replica could hide a verdict or a key

## Found by

A model that compared the documented limits of one compromised replica with the promise that every read shows all verdicts.

## Symptom

A replica that answered from an earlier ledger made `verdict list` empty, and `key get` report no key.

## Cause

A record proves itself, but nothing proves an absence.

## Fix

Two replicas must agree on each page of verdicts, and on a missing vault in `GetKey`, `FindKey` and a key's export. See [the design](../two-replica-reads.md).

**Not fixed:** one replica can still omit a key from `ListKeys`, return an older generation, and falsify `status` and `key check`. No attempt was made. The first two would double the requests of the most frequent reads, and the last two report one replica's observations.

## Test

`TestOneReplicaCannotHideAVerdict`, `TestOneReplicaCannotHideAKey` and `TestMissingVaultNeedsASecondReplica` fail without the fix. `TestKnownIssueOneReplicaOmitsAKeyFromAListing` shows the remainder.

## Cost

These reads fail while a client with several endpoints reaches only one. A missing key takes 7.3 ms instead of 2.7.
