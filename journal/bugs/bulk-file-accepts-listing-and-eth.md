# Listing lines and ETH rows got keys

## Found by

A model that tested the client commands.

## Symptom

`key create --file` made a vault of each whole line of its own text output. It gave `ETH` and `BTC` rows an Ed25519 key if their column was named `crypto_asset` or `Blockchain Network`. It also accepted `Jan-27`, `1/8/27`, `08.01.2027`, `Record count: 2` and `Total général`, and read `'abc` as `abc`.

## Cause

A curve name was recognized only at the end of an ID, and a chain only in a column with one of a few exact names. Any apostrophe was removed in a file with a `public_key` column.

## Fix

An ID is refused if a curve name is one of its later words. A column selects a chain if its name ends with such a word, and a cell that is exactly `ETH`, `BTC` or their names counts in any column. Matching the word anywhere in the name was rejected, because it refuses `total_assets`. An apostrophe is removed only where `--csv` would have written it.

A title that is shaped like the IDs, in a file without a header, remains a known issue. `onboarding`, `alpha`, `beta` is also a valid list of three vaults, so only refusing every list without a header would fix it.

## Test

`TestFilesThatMayNameAnotherVaultOrCurveAreRefusedWithTheLine` in `internal/tools/vaultfile`. `TestTitleThatIsShapedLikeTheVaultIDs` is the expected failure.

## Cost

IDs of these shapes must be passed to `key create` as arguments.
