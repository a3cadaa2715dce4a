# A bulk file got keys for other algorithms, and valid rows were refused

## Found by

A model that tested the preceding fixes.

## Symptom

Rows with `P-256`, `Native SegWit`, or an unknown chain and `key_type` `secp256k1` got keys. Rows that 36c4681 accepts were refused: a Solana address that contains `eTc`, `Wrapped BTC` on Solana, `token_count`, `Euro`, and a quoted vault ID after a cell with a line break.

## Cause

The name of a curve counted as a signature scheme, and an explicit curve excused an unknown algorithm. [The preceding fix](bulk-file-accepts-unknown-chains.md) matched tickers anywhere in a cell. Quotes were known only on the first line of a row.

## Fix

Only a signature scheme confirms an unknown algorithm, and the name of a curve confirms no chain. Tickers in addresses and in wrapped BTC or ETH name no chain, so those cells are unknown assets. Columns of quantities hold no asset. Offsets cover all lines of a row.

## Test

`TestCurveNameConfirmsNoChainOrUnknownAlgorithm` and `TestAddressesAmountsAndWrappedAssetsNameNoChain` in `internal/tools/vaultfile`.

## Cost

A row with an unrelated value under `key_type` or `address_type` needs an `algorithm` column.
