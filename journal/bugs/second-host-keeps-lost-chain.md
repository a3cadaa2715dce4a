# A second host could not reconcile after the tenant had enrolled other keys

## Found by

A model that tested the preceding fixes.

## Symptom

A recovery lost an activation, and the tenant enrolled another spending key. Once that was active, `key reconcile --accept-loss` failed on its second host, with the advice to run `key reconcile`.

## Cause

[The reset](lost-activation-blocks-client.md) kept the trusted chain active if the restored ledger had an active chain with another link 0.

## Fix

The reset makes the trusted chain pending in that case too, so `spending-key enroll` can replace it. If a key already pins the later chain, the reconciliation still refuses that key, and the error [names the remedy](later-enrollment-replaces-lost-chain.md). Adopting link 0 from the replicas was rejected: they could then name their own keys.

## Test

`TestReconciliationAllowsTheEnrollmentOfALaterChain` and `TestReconciliationRefusesThePinOfALaterChainWithARemedy` in `client`.

## Cost

Until it enrolls again, the host accepts unpinned keys, and the command warns of that.
