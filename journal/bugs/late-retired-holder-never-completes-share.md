# A holder that was retired before any listing never completed its share

## Found by

The simulation, in seed 3795 with `--disaster`.

## Symptom

A client got a key at the instant of a disaster. One member was down during step 2, and returned after its retirement. It could not export its share, and with one wiped member the key could not be rescued.

## Cause

Only a listing completes a pending share, and listings omitted removed operators.

## Fix

A listing also asks the connected retired operators, and counts their shares. They are never silent, and count towards no quorum. Ejected operators are still omitted: their number has no bound, so they could invent keys.

## Test

`TestHolderThatWasRetiredBeforeAnyListingCompletesItsShare` in `internal/replica/referee/inventory`, which fails without the fix.

## Cost

A connected retired operator can delay a listing until its timeout, or make it incomplete, as an active one can.
