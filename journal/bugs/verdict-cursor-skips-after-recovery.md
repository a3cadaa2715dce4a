# A resumed verdict watch omitted verdicts after a recovery

## Found by

A model that checked recorded histories, and one that tested the clients (`watch-skips-verdicts-after-recovery`).

## Symptom

`verdict list --follow --after 100` printed neither the reinstated verdicts nor new ones, which had indices 39 to 43.

## Cause

The cursor was a ledger index, and a recovery reuses those.

## Fix

[Cursors](../cursors.md) name their recovery, and a reused plain index repeats the verdicts since the recovery.

## Test

`TestVerdictCursorSkipsNothingAfterARecovery` in `internal/replica/apiserver`.

## Cost

The SDK makes one more request per page. After a recovery, a program that stores ledger indices gets some verdicts again each time it resumes.
