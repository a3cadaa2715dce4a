# A damaged write-ahead log left a gap in a store

## Found by

A model that damaged single files of a stopped replica.

## Symptom

After an older write-ahead log (WAL) was truncated, a ready replica denied 98 of 200 issued keys, and as the leader it forked the ledger. A missing WAL or manifest marker had the same effect. A damaged end of the newest WAL silently dropped synced commits.

## Cause

Pebble replays the WALs that it finds. It takes the end of a file, or a header with the next log number, for a clean end, and never checks that sequence numbers continue. Without the marker it creates a new store, and replays the old WALs into it. In the newest WAL it cannot tell damage from a torn write.

## Fix

`pebblekv` checks the files under the directory's lock, before Pebble deletes any of them:

| check | detects |
|---|---|
| Each unflushed WAL but the newest ends with Pebble's end marker | A truncation, or a changed header |
| Sequence numbers continue from the manifest's last flush | A missing WAL in the middle, or the first after a start |
| The WAL that the last flush names exists, unless that flush was part of a start | A missing first WAL |
| A directory with WALs or tables has a manifest marker | A missing marker |
| The newest WAL matches `wal-checksum.json` | Damage to synced commits at its end |

The first four need no new file, so they also protect the directories of earlier releases. They decode the first fields of the manifest's records, because Pebble exports no decoder.

The checksum is overwritten after each sync of the WAL, and [is synced too](damaged-wal-end-passes-as-old-disk.md).

Rejected without being built: a durable list of all WALs with their checksums. It costs a sync per rotation and deletion, protects no directory of an earlier release, and is wrong after a rollback has deleted the files that it lists.

## Test

`TestDamagedWALIsRefused` (54 cases) and `TestMissingManifestMarkerIsRefused` fail without the checks. `TestStoreOpensAfterACrashAtAnyOperation` opens the disk that a crash before each write operation leaves, also for crashes during the recovery. `TestStoreOpensAfterADowngrade` covers a rollback.

## Cost

A start reads the unflushed WALs once more, and the newest twice. Each sync adds a write of 128 bytes, and each store holds one more file open. Neither was measured. A node whose newest WAL is damaged now stops, where it used to continue as an old disk. No format changes.
