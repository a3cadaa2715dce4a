# `key reconcile` named the wrong vault

## Found by

A model that tested the client commands.

## Symptom

For the output of `key list --csv`, it reported the lost vault `1003` as `'1003`, which is the ID of another vault.

## Cause

The command had its own CSV reader, which did not reverse the text marker.

## Fix

It uses the row reader of bulk files, so it also accepts their encodings, delimiters and repeated headers.

## Test

`TestKnownKeysNameTheVaultsThatTheCSVOutputHad` in `internal/tools/cli`.

## Cost

None.
