# A streamed export fails with its replica

## Found by

The model that designed it.

## Symptom

If the replica that streams a ledger export is lost, the export fails as incomplete. A repeat succeeds.

## Cause

A stream resumes by byte offset, which only its own replica can serve. Another replica's file has another checkpoint and size.

## Fix

**Open.** It needs a [cursor for each format](../stream-resumption.md), and a request for the first replica's checkpoint. That was not built. The SDK cannot start again by itself, because it has written to the caller's output.

## Test

`TestLedgerExportFailsWithItsReplica` is an expected failure.

## Cost

None.
