# Finished key exports displaced an interrupted ledger export

## Found by

A model that tested the fixes of the clients. No release had the bug.

## Symptom

After 16 key exports, the ledger export failed with "the replica no longer has the stream".

## Cause

A replica discarded a caller's oldest stream, whether or not it had ended.

## Fix

It first discards the smallest stream that it has written completely. Size matters because a written stream may still be in buffers.

## Test

`TestFinishedExportsDoNotDisplaceAnInterruptedBackup` in `internal/replica/apiserver`.

## Cost

None.
