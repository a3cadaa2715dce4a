# Amounts in ETH got Ed25519 keys, and unrelated columns refused valid rows

## Found by

A model that tested the preceding fixes.

## Symptom

A bulk file with `2.5 ETH` under `token_balance` got a key. Valid rows were refused for columns such as `algo_balance` and `hash_algorithm`, and for the chain `Solana (Ed25519)`.

## Cause

[The preceding fix](bulk-file-misjudges-curves.md) exempted a quantity by its column's name, required a signature scheme for every column whose name contains `algo`, and took a curve's name for an unknown word of a chain.

## Fix

A quantity with a ticker is an asset. In a row with a curve, an unknown value needs a signature scheme only if its column's name can select one. The other columns with `algo` can still contradict the curve. A chain is looked up without the curve's name.

## Test

`TestEquivalentRowsGetTheSameCurveCheck` in `internal/tools/vaultfile` has the cases of both bugs.

## Cost

An amount with an unknown ticker needs a known chain or an `algorithm` column.
