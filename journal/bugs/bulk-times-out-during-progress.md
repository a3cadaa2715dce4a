# A bulk creation timed out while its keys were issued

## Found by

A model that tested the clients.

## Symptom

With `--concurrency 2048` and `--timeout 10s`, the command reported an unreachable referee after hundreds of its keys had been issued.

## Cause

Only the key of the next line restarted the timeout, and concurrent requests finish in any order.

## Fix

Every key restarts it.

## Test

`TestLaterLinesOfABulkFileRestartItsTimeout` in `internal/tools/cli`. The script that found the bug fails without the fix, and passes with it.

## Cost

A line that never gets a key ends the command only after up to 4,096 later ones. The progress line still counts only printed keys.
