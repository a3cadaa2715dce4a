# A replacement that a recovery lost blocks the active spending key

## Found by

A model that tested the clients across two recoveries.

## Symptom

A replacement exited with status 3, and 11 holders stored it. They were down during a recovery, which lost it. After their return `sign` timed out, although the tenant had confirmed its earlier key.

## Cause

Holders keep the highest link that they have seen, and nothing returns it to a serving ledger. Confirming the active key signs no new link, so it does not outrank the lost one.

## Fix

Holders must not forget a link, because a leaked key could then sign again. So the leader answers a repeated link with `precedes_recovery` if the tenant has neither started nor extended its chain since the latest recovery. `ReplaceSpendingKey` then signs a new link for the same key. Its sequence is the time, so it outranks the lost one on holders and in a [second recovery](abandoned-records-displace-confirmed-ones.md). Later repeats add nothing. No ledger rule changes, so version 4 has the fix too.

A field of the status was rejected, because SDKs [compare those](upgrade-splits-spending-key-status.md) between replicas. Comparing the sequence with the recovery's time would mix two clocks.

**Open:** `enroll` with only the public recovery key cannot sign, and must keep succeeding on every host. It still exits 0 and outranks nothing. Neither does a tenant that lost its enrollment with the link, and enrolls the same two keys again.

## Test

`TestOnlyTheFirstConfirmationAfterARecoverySignsALink` fails without the fix. `TestConfirmationOutranksAnAbandonedReplacement` covers holders and a second recovery. `TestHoldersSignForTheActiveKeyAfterAnAbandonedReplacement` is the expected failure without a new link.

## Cost

One signature and one record per confirming tenant and recovery. A leader reads the retained records since the recovery once.
