# A replacement that a recovery lost blocks the active spending key

## Found by

A model that tested the clients across two recoveries.

## Symptom

A replacement exited with status 3, and 11 holders stored it. They were down during a recovery, which lost it. After their return `sign` timed out, although the tenant had confirmed its earlier key.

## Cause

Holders keep the highest link that they have seen, and nothing returned it to a serving ledger. So they refused the ledger's key, while the other operators signed for it, although it was replaced. Confirming the active key signed no new link, so it did not outrank the lost one.

## Fix

Holders must not forget a link, because a leaked key could then sign again. So the ledger catches up instead. An operator sends its links to the leader when it follows a restored ledger, and at each later start, until it has a receipt. The leader records a link that outranks the ledger's. The recovery key has signed it, so one operator suffices. A link whose chain is lost too gets no receipt, and takes effect a round trip after the tenant enrolls the same keys again. Asking operators for their retained records instead would cost all of those at every election, and miss links that holders learned from a signature request.

A tenant can also keep the earlier key. The leader answers a repeated link with `precedes_recovery` if the tenant has [not extended its chain](confirmation-after-reenrollment-signs-no-link.md) since the latest recovery. `ReplaceSpendingKey` then signs a new link for the same key. Its sequence is the time, so it outranks the lost one on holders and in a [second recovery](abandoned-records-displace-confirmed-ones.md). Later repeats add nothing. A returned link does not count as the tenant's, since another operator may hold a higher one. It is [marked by its record time](returned-link-is-listed-as-missing.md). No ledger rule changes, so version 4 has the fix too.

A field of the status was rejected, because SDKs [compare those](upgrade-splits-spending-key-status.md) between replicas. Comparing the sequence with the recovery's time would mix two clocks.

**Open:** the replaced key is active until an upgraded operator with the link reaches an upgraded leader. No other node knows of the replacement.

## Test

`TestOperatorsReturnALostLinkToTheServingLedger`, `TestRepeatedEnrollmentRegainsItsLostLink`, `TestConfirmationOutranksALinkThatAnOperatorReturned` and `TestOnlyTheFirstConfirmationAfterARecoverySignsALink` fail without the fixes. `TestConfirmationOutranksAnAbandonedReplacement` covers holders and a second recovery. `TestReplacedKeyIsInactiveBeforeAnOperatorReturnsTheLink` is an expected failure.

## Cost

A replacement that exited with status 3 can take effect long after the recovery. Two new messages, which a leader of 36c4681 discards with a warning. A link of a chain that never returns is sent every 5 s. One signature and one record per confirming tenant and recovery. A leader reads the retained records since the recovery once.
