# A client with a lost authority change refused every later key

## Found by

A model that tested the restore.

## Symptom

After a recovery and the next replacement of the VRF key, `key create` failed with "the offset proof is invalid", and nothing named the cause.

## Cause

The client kept the lost change through `key reconcile --accept-loss`, and sent only its number, which the next change reused.

## Fix

`ResetCheckpoint` adopts the changes that three replicas report. A request carries the digest of the client's changes, so the client learns of a conflict, and names it in its errors and its log.

Rejected: returning the change to the replicas, which does not help once its number is reused, and can split the replicas if it arrives together with the next one. Also rejected: switching without a reset, with which former administrators and replicas could take over a client.

## Test

`TestResetDropsAnAuthorityChangeThatARestoreHasLost` in `internal/replica/apiserver`.

## Cost

One more request header, and two more rounds of requests in a reset, once the cluster has an authority change. A profile that reaches fewer than three replicas keeps the lost change, and reports the conflict.
