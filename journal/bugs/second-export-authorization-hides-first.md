# A second export authorization hid a longer one

## Found by

A model that read the code. The test reproduced it.

## Symptom

After an authorization for 30 minutes and then one for 5, holders fetched only the second, and so refused before the time that the first had printed.

## Cause

The ledger indexed the latest authorization of each key.

## Fix

From version 5 it keeps the one that expires last, while its credential is valid. At version 4, holders of a pinned key can pass the printed grant.

## Test

`TestShorterExportAuthorizationDoesNotHideALongerOne`.

## Cost

One ledger rule changes at version 5.
