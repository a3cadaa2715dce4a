# No operator confirmed the replacement of a spending key

## Found by

The history checker, with the referee cut off from the pool.

## Symptom

Once the whole pool counted as lost, a replacement succeeded with no operator running. After a restore, the replaced key signed.

## Cause

The confirmation needed a majority of the operators that were not lost, which was zero.

## Fix

Lost operators count, and the [quorum](../confirmation-quorum.md) is never zero.

## Test

`TestLostOperatorsDoNotLowerTheConfirmationCount`.

## Cost

A confirmation and a recovery need 21 of 31 operators instead of 16, or 156 of 300 instead of 151, and lost operators count. The latency was not measured. No format or protocol changes.
