# A replica with a damaged blob file stayed ready and failed requests

## Found by

A model that damaged single files of a stopped replica. An earlier run had seen Pebble's panic `unknown metadata type: <nil>` once, after a power loss.

## Symptom

After one bit changed in a blob file, reads of some keys failed with `internal`, and the SDK tried no other replica. `/readyz` and `status` showed nothing. With a truncated or missing blob file, the server closed the connection and logged nothing. Damage in rows that nothing read stayed unnoticed.

## Cause

The store relied on Pebble's corruption event. Pebble does not raise it for a value in a blob file, or for `EIO`. For a bad footer or a missing blob file it panics, and `net/http` recovers that. Only the state machines stopped the node after a read error. They also stopped it for an absent or invalid row, which a defect of the program would cause on every replica.

## Fix

- `pebblekv` exits at every failed read and at every panic in one, so that covers all callers and operators too. Only exhausted file descriptors or memory are returned. Its file system checks a blob file's footer before Pebble does, and names the file.
- A start compares the blob files' sizes with the manifest.
- A background scan reads every row 10 s after a start, and then a day after each pass.
- An absent or invalid row is `ledger.ErrRow`. It fails its request or task, and shows in `status` and in `keyforge_referee_row_errors_total`.
- The SDK tries each replica once after `internal`. A read that shared a failed batch is repeated alone.

A row error while a committed record is applied stops the replica, [unless a quorum shares it](shared-row-error-stops-quorum.md). The leader checks each command from outside before it proposes it, so there such an error fails only the request.

## Test

`TestEveryDamagedFileStopsItsNodeOrChangesNoAnswer` removes, empties, truncates and changes each kind of file of a replica and an operator, with real processes. In `pebblekv`: `TestReadOfADamagedBlobFileExitsWithItsName`, `TestFailedReadExitsWithItsFile`, `TestPanicInAReadExits`, `TestBlobFileOfAnotherSizeIsRefused` and `TestScrubFindsDamageInUnreadRows`. For rows and failover: `TestSharedRowErrorFailsOnlyItsRequest`, `TestSharedRowErrorInAScanStopsNoReplica`, `TestRowErrorIsRecordedAndFailsOnlyItsRead` and `TestInternalErrorFailsOverOncePerReplica`.

## Cost

The scan reads at most about 2.6 MB a second per store. A start reads a replica's manifests twice, and opening a blob file reads its footer twice. None of this was measured. No format changes.
