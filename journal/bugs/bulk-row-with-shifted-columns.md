# An unquoted comma gave the wrong column a key

## Found by

A model that tested the client commands.

## Symptom

Under the header `client,vault_id,notes`, the row `Acme, Inc.,v-1002,` gave the vault `Inc.` a permanent key.

## Cause

Empty cells at the end of a row were dropped before its width was compared with the header's.

## Fix

In a file with columns other than `vault_id` and `curve`, a row may not have more fields than the header, and all rows must have the same number. The first rule alone was not enough: in a file that omits empty cells at the end, the shifted row has exactly the header's width. A file with only those two columns needs neither rule, because a shifted cell is not a curve. A shifted row that is the only one in its file, and omits its last cell, is indistinguishable from a valid one.

## Test

`TestFilesThatMayNameAnotherVaultOrCurveAreRefusedWithTheLine` in `internal/tools/vaultfile`.

## Cost

A file with further columns and rows of different lengths is refused with the line. Spreadsheets write no such file.
