# Titles that 0.5.0 refuses got keys

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

`Curve:,secp256k1` above a list, and `Onboarding-2027-Q1` above IDs of the same length, got permanent keys.

## Cause

The [new rule for titles](bulk-file-titles-shifts-and-dry-run.md) replaced the old one, but exempts a line with a curve, and one with the length of a generated ID.

## Fix

A first line is refused if either rule refuses it.

## Test

`TestTitleWithACurveOrTheLengthOfAVaultIDIsRefused` in `internal/tools/vaultfile` fails without the fix.

## Cost

As in 0.5.0, a list whose first ID stands out needs the header `vault_id`.
