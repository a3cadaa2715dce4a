# Lookalike vault IDs in Lisu, Cherokee or mixed digits got keys

## Found by

A model that tested the clients on real processes.

## Symptom

Beside `BTC-1` and `client-1001`, the same text in Lisu letters or with two Bengali zeros got its own key.

## Cause

The list of letters that resemble Latin ones lacked three of the seven similar scripts, and no rule covered digits.

## Fix

The list has Coptic, Cherokee and Lisu letters, and adjacent digits must be of one script. A number that is wholly in another script is accepted, since people write such IDs.

## Test

`TestAmbiguousIDsAreRefused` in `internal/spec/vaultid`, which fails without the fix.

## Cost

None for existing vaults, which the check does not apply to.
