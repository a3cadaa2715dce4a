# One replica could hide a verdict or a key

## Found by

A model that compared the documented limits of one compromised replica with the promise that every read shows all verdicts.

## Symptom

A replica that answered from an earlier ledger made `verdict list` empty, and `key get` report no key.

## Cause

A record proves itself, but nothing proves an absence.

## Fix

Two replicas must agree on each page of verdicts, and on a missing vault in `GetKey`, `FindKey` and a key's export. See [the design](../two-replica-reads.md).

A later change added each page of `ListKeys`, and the generation in `GetKey`.

## Test

`TestOneReplicaCannotHideAVerdict`, `TestOneReplicaCannotHideAKey`, `TestMissingVaultNeedsASecondReplica`, `TestOneReplicaCannotOmitAKeyFromAListing` and `TestOneReplicaCannotReturnAnEarlierGeneration` fail without the fix.

## Cost

These reads, except that of a found key, fail while a client with several endpoints reaches only one. A missing key takes 7.3 ms instead of 2.7, and a found one about 6 ms. Concurrent reads take 2.2 times the replicas' processor time.

## What remains

`status` and `key check` [followed later](one-replica-falsifies-status-and-key-check.md). A repeated create and an export return a certified generation, and do not claim that it is the latest.
