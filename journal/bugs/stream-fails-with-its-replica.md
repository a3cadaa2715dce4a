# `StreamKeyFile` and `BackUpReferee` failed with their replica

## Found by

A model that tested the failover of exports.

## Symptom

Both returned `ErrUnavailable` and a truncated file.

## Cause

Another replica writes other bytes, so it cannot continue the stream.

## Fix

If the output can seek and truncate, the client removes what it has written, and starts again on another replica. A ledger export does so if the others have pruned entries since its start.

**Not fixed:** a pipe or a socket cannot take bytes back. A temporary file would cover them, but it would put a plaintext backup of any size into `$TMPDIR`, and write nothing until the end. A ledger export into a pipe cannot move across a prune: its first line has fixed the checkpoint, the others no longer have those entries, and the lists that prove their stubs can lie beyond it.

## Test

`TestStreamIntoAFileStartsAgainOnAnotherReplica` and `TestLedgerExportIntoAFileStartsAgainAfterAPrune` fail without the fix. `TestStreamsWithoutAFailoverFailWithTheirReplica` and `TestKnownIssueLedgerExportCannotMoveAcrossAPrune` show the remainder.

## Cost

The transferred part is repeated.
