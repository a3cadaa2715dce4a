# A price's currency confirmed an unknown asset

## Found by

A model that tested the clients.

## Symptom

A bulk row of `XRP` got a BIP 340 key if its `price_currency` was `BTC`.

## Cause

[The preceding fix](bulk-price-confirms-unknown-asset.md) covered only quantities. A ticker alone counted as the asset in any column.

## Fix

A ticker confirms an unknown asset only in a column of chains, assets or currencies whose name refers to no price, quote, value or fee.

## Test

`TestEquivalentRowsGetTheSameCurveCheck` in `internal/tools/vaultfile` failed for four rows without the fix.

## Cost

An unknown asset whose chain has an unusual column name needs an `algorithm` column.
