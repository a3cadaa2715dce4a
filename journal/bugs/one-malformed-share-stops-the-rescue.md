# One malformed share stopped a rescue

## Found by

A model that tested the clients after the first fixes.

## Symptom

With 30 valid shares and one that lacked a hexadecimal digit, `share combine --key` failed.

## Cause

A value that did not decode ended the command.

## Fix

It is skipped with a warning, and so is the rest of a file after broken JSON. The command fails for that reason only if no share remains.

## Test

`TestCombineSkipsMalformedShares` in `internal/tools/cli`.

## Cost

None.
