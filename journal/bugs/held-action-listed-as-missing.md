# Authority changes that the ledger held were listed as not reinstated

## Found by

A model that tested the restore.

## Symptom

After a recovery with `--accept-responses`, more operators returned, and `referee recover` advised repeating authority changes that were in effect.

## Cause

A recovery records a change that it knows only from the authority chain with a new time. The listing compared digests of whole records, which include the time.

## Fix

The listing also looks up an administrator action by its signed digest.

## Test

`TestAuthorityChangeThatTheLedgerHoldsIsNotListed` fails without the fix.

## Cost

One lookup for each returned action.
