# Titles and shifted rows got keys, and a dry run accepted a total

## Found by

A model that reviewed [replaced tests](../replaced-tests.md).

## Symptom

The list `onboarding`, `alpha`, `beta` gave `onboarding` a permanent key. With `--ignore-columns client,notes`, the row `Doe,John,v-1` gave one to `John`. `--dry-run` accepted `Total,12` under `vault_id,public_key`, and `--concurrency 0`, which the real run refused.

## Cause

A first line counted as a vault unless one of five traits marked it as a title. Nothing compared a vault ID with its neighbor. The parser took any hexadecimal text for a public key.

## Fix

The burden of proof is reversed: without a header, the first of several lines is a vault only if it names a curve, or has a digit and resembles another line. Otherwise the error asks for the line `vault_id`. A row is refused if its unquoted vault ID follows an ignored column, has no digit, and precedes a word with a letter and a digit. A public key must have the length of the row's curve, and both runs check the flags in one function.

Two forms remain, because they are byte for byte valid files with nothing unusual: a title that differs from the IDs only in its digits (`2026` above `1001`), and rows that are all shifted alike and whose real IDs look like the names before them (`Doe,John,alpha`). Only a header, and `vault_id` as the first column, exclude them. Requiring those would break every plain list and most exports.

## Test

`TestTitleThatIsShapedLikeTheVaultIDsIsRefused`, `TestShiftedRowsAreRefusedWithIgnoredColumns` and `TestKeyColumnsMustDescribeOneExistingKey` in `internal/tools/vaultfile`, and `TestDryRunRefusesTheConcurrencyThatARealRunRefuses`, fail without the fix. Fixtures that were lists of names, or had two-digit keys, now have a header, a second number or a key of full length.

## Cost

A list of names without digits needs the header `vault_id`. A correct row such as `Acme,treasury,v2` needs quotes around its vault ID.
