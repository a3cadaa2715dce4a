# A price in BTC gave an ECDSA asset a key

## Found by

A model that tested [the preceding fix](bulk-curve-check-regressions.md), which caused it.

## Symptom

The bulk row `secp256k1,XRP,0.00002 BTC` got a key, and was refused without its price. A Solana row was refused for a price in BTC, or for `1000 base units`. `ES256` passed under `signing_algos`.

## Cause

Every quantity with a ticker counted as the row's asset, and so confirmed the unknown asset of another column. The names of scheme columns omitted several that contain `sig`.

## Fix

A quantity can contradict a curve, but confirms no other cell. A price names no asset, and `base units` no chain. Every algorithm column with `sig` in its name selects a signature scheme.

## Test

`TestEquivalentRowsGetTheSameCurveCheck` in `internal/tools/vaultfile` failed for nine rows without the fix.

## Cost

`SHA-256` under `signature_hash_algorithm` needs an `algorithm` column.
