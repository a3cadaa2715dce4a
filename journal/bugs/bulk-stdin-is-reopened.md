# `--file -` reopened standard input

## Found by

A model that tested the client commands.

## Symptom

A line that the shell had already consumed got a key, and a socket as standard input failed.

## Cause

`-` was replaced with `/dev/stdin`, which opens the file again at offset 0.

## Fix

The command reads the descriptor that it has. No other command opened that path.

## Test

`TestBulkFileContinuesAtTheOffsetOfStandardInput` in `internal/tools/cli`.

## Cost

None.
