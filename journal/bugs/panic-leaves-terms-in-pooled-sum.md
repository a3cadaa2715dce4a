# After a recovered panic, an unrelated sum of secp256k1 products was wrong

## Found by

A model that [reviewed the arithmetic](../arithmetic-review.md), by reading. No release has the bug.

## Symptom

`MultiplyMany` of eight or more points panics for a scalar of the other group, or for too few scalars. If the process recovered, as the API server does, a later call with valid arguments returned a wrong point without an error. We know no input that causes such a panic in the product.

## Cause

A deferred call returned the sum's memory to its pool, with the terms that had been listed before the panic. The next sum added them to its own.

## Fix

The memory returns to the pool only after the sum has consumed its terms. The package's other pools are cleared or overwritten before their next use, except for an affine batch, whose leftover additions would change only the failed call's own points.

## Test

`TestSecpSumIsCorrectAfterARecoveredPanic` fails without the fix.

## Cost

None.
