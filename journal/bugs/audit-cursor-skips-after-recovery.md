# A resumed audit listing omitted signatures and the recovery

## Found by

A model that checked recorded histories.

## Symptom

A listing from a lost `next_index` was empty until the ledger had regrown.

## Cause

The cursor was a ledger index, and a recovery reuses those.

## Fix

`next_index` and `AuditEvent.Cursor` are [cursors](../cursors.md). The SDK asks two replicas for the latest recovery, so that one cannot hide it.

## Test

`TestAuditCursorSkipsNothingAfterARecovery` in `internal/replica/apiserver`.

## Cost

One more round of requests per listing. After a recovery, a program that stores ledger indices gets the events since then each time it resumes.
