# A ticker confirmed another asset or an unknown platform

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

The bulk rows `asset=BTC,platform=Rootstock`, `asset_name=Wrapped Bitcoin,symbol=BTC` and `asset_id=XRP,symbol=BTC` got BIP 340 keys, although those assets need ECDSA.

## Cause

A column named `platform` or `protocol` was ignored unless it held a common ticker. An unknown value needed a chain only in [some columns of assets](bulk-currency-still-confirms-asset.md), and in the others any known ticker confirmed it.

## Fix

An unknown value in any column for the row's own asset needs a known chain or a signature scheme. A ticker still confirms a number, a UUID, or a category such as `crypto`. `platform` and `protocol` are columns of chains if they name a known chain, or if the row names an asset or a chain elsewhere.

Treating them as chains in every row was rejected, because it refuses a list of clients with `platform=iOS`. So `platform=Rootstock` alone remains a case of an unknown chain under an unusual column name.

## Test

`TestTickerConfirmsNoOtherAssetOrPlatform` in `internal/tools/vaultfile` failed for eleven rows without the fix.

## Cost

Rows such as `asset_name=Stellar Lumens,symbol=XLM` and `asset=SOL,platform=web` need a `chain` or an `algorithm` column.
