# A scheme after a space became part of a vault ID

## Found by

A model that tested bulk files.

## Symptom

The line `client-1001 ecdsa` created a permanent Ed25519 key with that ID.

## Cause

The patterns for an unsplit row and for a misplaced cell listed the curves, and were not extended when schemes were added.

## Fix

Both use one list of curves and schemes.

## Test

`TestUnsplitRowsAreRefusedWithTheLine` in `internal/tools/vaultfile`, whose three new cases fail without the fix.

## Cost

A vault ID with such a word must be passed as an argument.
