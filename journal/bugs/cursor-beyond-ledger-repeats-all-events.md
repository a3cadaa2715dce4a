# A number from 2^40 on, passed as a cursor, repeated every event

## Found by

A model that tested the event listing.

## Symptom

`event list --after` with a time in milliseconds printed all events, with exit status 0.

## Cause

The high bits of a cursor name a last resort, and the cursor of any other one restarts the listing. That also applied on a ledger that never had one, and the largest integer wrapped around to 0.

## Fix

A ledger that has lost a last resort holds a later one. So a ledger without any keeps such a value as an index beyond its end, which the listings of events, verdicts and authorizations refuse. So does every ledger for a value above 2^63. After a last resort, a number with other high bits cannot be told from the cursor of a lost one, and still restarts the listing.

## Test

`TestCursorThatNoLedgerHasIssuedStaysBeyondTheLedger` in `internal/spec/record`, which fails without the fix.

## Cost

None.
