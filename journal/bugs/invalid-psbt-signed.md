# Invalid PSBTs were signed

## Found by

A model that tested Keyforge against the public bug reports of other signers.

## Symptom

34 of the 55 invalid examples of BIP 174, 370 and 371 parsed. A version 0 PSBT could hold an output amount of version 2 that contradicted its transaction.

## Cause

The parser checked only the fields that it read.

## Fix

A table gives the key, the value and the version of every type in the three BIPs. The review also compares redeem and witness scripts with the spent output. Run once against the BIPs' own examples, all 55 invalid ones are refused. Of the 57 others, two without inputs and one with incompatible lock times are, as before.

Public keys are checked only by size and prefix: none is used, and decompressing the 700,000 that fit in a PSBT would take seconds.

## Test

`TestFieldIsCheckedAgainstTheFormatOfItsType` and `TestScriptThatContradictsTheSpentOutputIsRefused` in `internal/chain/bitcoin`. `TestOtherPartysInputsAreKeptAndCounted` had a malformed proprietary key, which is now well-formed.

## Cost

None.
