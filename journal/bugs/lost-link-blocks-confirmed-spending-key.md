# A replacement that a recovery lost blocks the active spending key

## Found by

A model that tested the clients across two recoveries.

## Symptom

A replacement exited with status 3, and 11 holders stored it. They were down during a recovery, which lost it. After their return `sign` timed out, although the tenant had confirmed its earlier key.

## Cause

Holders keep the highest link that they have seen, and nothing returns it to a serving ledger. Confirming the active key signs no new link, so it does not outrank the lost one.

## Fix

**Open.** Holders must not forget a link, because a leaked key could then sign again. A confirmation after a recovery would have to sign a new link. That would also end the [open case of a second recovery](abandoned-records-displace-confirmed-ones.md).

## Test

`TestHoldersSignForTheActiveKeyAfterAnAbandonedReplacement` is an expected failure.

## Cost

None.
