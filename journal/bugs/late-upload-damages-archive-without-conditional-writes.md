# Without conditional writes, a late upload replaces a verified page

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

On a mock, an upload stalled, and `referee backup` ended at its timeout. The next run stored a longer page under that name, and the archive verified with 44 entries. Then the first upload completed, and the archive was truncated at 40.

## Cause

A page's name is only its start, and its length depends on the run. On a server that [refuses conditional writes](bucket-without-conditional-writes-takes-no-backup.md), `CreateObject` read and then wrote.

## Fix

That fallback is removed, so such a server takes no backup, as in 0.5.0. The bug stays open, as in 0.5.0, for a server that silently ignores the header. With the page's end in its name, a late upload could replace nothing. That changes the format and every reader, and 0.5.0 could not restore the result.

## Test

`TestKnownIssueLateUploadReplacesAnObjectWithoutConditionalWrites` in `internal/storage/objectstore` is an expected failure.

## Cost

None.
