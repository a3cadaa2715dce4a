# A scheme in brackets got a key, and the largest cursor listed nothing

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

In a bulk file, `v-2 (ecdsa)`, `v-2:ecdsa` and `v-2 --scheme=ecdsa` passed as the IDs of Ed25519 keys. `verdict list --after 18446744073709551615` exited with 0 and no output.

## Cause

The rule for a scheme in a vault ID knew only the delimiters of columns. The SDK passed that cursor on, and the API takes it as a request for the checkpoint alone.

## Fix

Both are refused. Section lines such as `Week 1` inside a list still pass: they are valid IDs, and such a file is byte for byte a valid one.

## Test

`TestUnsplitRowsAreRefusedWithTheLine` and `TestVerdictListingRefusesTheLargestIndex` fail without the fix.

## Cost

An ID that ends in `:ecdsa` must be passed as an argument.
