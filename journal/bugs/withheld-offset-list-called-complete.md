# A list that lacked a key with a withheld offset was called complete

## Found by

A model that fixed the replication layer.

## Symptom

Before the replicas had connected to each other, `referee recover --intact` printed 0 keys and "The list is complete", although a key was lost. It still refused the disks.

## Cause

An operator lists a pending share only after the replica has proved its offset. A replica whose read barrier failed proved none, and dropped the error. The check of `--intact` also withholds the offsets of the ledger's open sessions, which a lost entry may have closed, and did not count those either.

## Fix

Both kinds of session count as unconfirmed keys, so the list says that it may be incomplete. That count blocks no recovery. No other caller of the read barrier, including the reads of `key reconcile`, answers after its error.

## Test

`TestListingIsIncompleteAfterAFailedReadBarrier`, and a new assertion in `TestListingOfEndedSessionsRevealsNoOffsetOfAnOpenSession`.

## Cost

The count can include sessions that issued no key.
