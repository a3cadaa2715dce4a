# A second currency column confirmed an unknown asset

## Found by

A model that tested the fixes of the clients.

## Symptom

A bulk row of `XRP` got a BIP 340 key if its `base_currency` or `collateral_asset` was `BTC`.

## Cause

[The preceding fix](bulk-price-currency-confirms-asset.md) excluded a list of column names, and let all others confirm.

## Fix

Only an allowlist of names for the row's own chain or asset confirms another cell. An unknown value in a column such as `asset` or `token_symbol` needs a chain or an algorithm.

## Test

`TestEquivalentRowsGetTheSameCurveCheck` in `internal/tools/vaultfile` failed for eight rows without the fix.

## Cost

More files with an unknown asset and unusual column names need an `algorithm` column.
