# A listing during an ordinary outage kept retired operators from erasing their secrets

## Found by

A model that tested [an earlier fix](source-reports-false-fork.md) with real processes.

## Symptom

All five replicas crashed under load, with intact disks, and an administrator ran `recover --from-backup` before they had rejoined. Every operator then warned of shares that a recovery had lost, a retired one kept its key file, and later listings showed aborted sessions as lost keys.

## Cause

The listing turns pending shares into unrecorded ones. A session's outcome settled only the pending rows, and no reshare or closing ever names the key of an aborted session.

## Fix

From protocol version 5, a row links the completed share of a new key to its session's context. The [rule for pending shares](../pending-shares.md) then applies to it: it is deleted 15 to 30 s after the session's outcome, unless a recovery lies between the opening and that outcome.

Open before version 5. There, a later session can have a lost one's context, or no record names the recovery, so the rule would delete a lost key's only shares.

## Test

`TestListingDuringAnOutageLeavesNoShareOfAnAbortedSession` fails without the fix. `TestListedShareOfALostKeyOutlastsLaterOutcomes` requires that a lost key keeps its shares, and `TestListingDuringAnOutageLeavesNoSecondShareOfAReshare` that a resumed reshare needs no change. `TestListingDuringAnOutageLeavesNoShareAtVersion4` is an expected failure, as is `TestListingDuringAnOutageAllowsTheDestructionOfKeyFiles` at version 4.

## Cost

One more kind of row in the share store. If rolled-back disks rejoin without a recovery, and abort a session whose issued key had reached no operator, a listing no longer preserves that key's shares. Without a listing, they were already deleted.
