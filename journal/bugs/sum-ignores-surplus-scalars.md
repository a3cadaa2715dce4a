# A sum of products ignored surplus scalars

## Found by

A model that reviewed the faster cryptography.

## Symptom

Ed25519's `MultiplyMany` returned a sum for 8 to 399 points and more scalars. On secp256k1 it did so at every size, and `SumSecretProducts` ignored surplus points too if they were the identity. By reading, every caller passes equal lengths, so no result was wrong.

## Cause

The loops range over the points. The library that Ed25519 uses at other sizes compares the lengths.

## Fix

Both functions, on both curves, and `SumPreparedProducts` panic for unequal lengths, as operations do for values of different groups.

## Test

`TestSumsOfProductsRefuseSlicesOfUnequalLengths` fails in 10 of its 24 cases without the fix.

## Cost

One comparison per sum.
