# A client's own watch occupied the slot of a replacement

## Found by

A model that tested the clients.

## Symptom

While a thief filled the tenant's quotas, `ReplaceSpendingKey` failed as overloaded on a client that also ran `WatchVerdicts`. The leaked key kept signing.

## Cause

The connection's [reserved slot](thief-exhausts-replacement-quota.md) admitted any `ListVerdicts`, also a long poll, which the watch renews at once.

## Fix

In that slot, `ListVerdicts` returns the verdicts that exist, and is refused as overloaded where it would wait. A second slot was rejected, because it doubles the memory outside the budget.

## Test

`TestExhaustedQuotasDoNotBlockTheReplacementOfASpendingKey`.

## Cost

While its quota is exhausted, a watch polls at the retry delay, and can report outages. A replacement that coincides with such a poll is retried.
