# Change at a distant index went to a closing vault

## Found by

A model that reviewed the fixes of credentials and withdrawals.

## Symptom

`psbt create --change-index 100001`, with a larger scan count, sent change to a vault that was closing.

## Cause

The check looked for outputs that the review calls change, and the review calls a distant one a payment.

## Fix

The check counts every output whose derivation belongs to the vault.

## Test

`TestDistantChangeIsLimitedToTheAmountOfDistantInputs` in `internal/chain/bitcoin`.

## Cost

Signing such a PSBT reads the vault's state from two replicas, as for any change.
