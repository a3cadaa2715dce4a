# `share combine` wrote a private key that one holder chose

## Found by

A model that tested signing and the rescue of a key.

## Symptom

One holder added an entry for its own key pair to `other_generations` of its export. `share combine` exited with status 0, and wrote that private key under the vault's public key, also with `--key`. A wrong `curve` in the first file failed the command.

## Cause

Only the top-level share of a file was compared with the selected key. The result of a generation was compared with the public key that its first share named, and the curve came from the first file.

## Fix

`rescue.CombineShares` takes the public key, derives the curve from its length, and compares every result with that key. A share that names another key or curve is reported as invalid, and skipped.

## Test

`TestCombineSkipsSharesThatNameAnotherKeyOrCurve`, on both curves, with `--key`, `--public-key` and neither.

## Cost

None.
