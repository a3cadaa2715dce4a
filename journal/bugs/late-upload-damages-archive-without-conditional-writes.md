# Without conditional writes, a late upload replaces a verified page

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

On a mock, an upload stalled, and `referee backup` ended at its timeout. The next run stored a longer page under that name, and the archive verified with 44 entries. Then the first upload completed, and the archive was truncated at 40.

## Cause

A page's name is only its start, and its length depends on the run. [Without conditional writes](bucket-without-conditional-writes-takes-no-backup.md), `CreateObject` reads and then writes. Release 0.5.0 takes no backup on such a server.

## Fix

Not fixed, and not attempted for lack of time. With the page's end in its name, a late upload could replace nothing. That changes the format and every reader, and 0.5.0 could not restore the result. Refusing such servers again would leave their users without a backup.

## Test

`TestKnownIssueLateUploadReplacesAnObjectWithoutConditionalWrites` in `internal/storage/objectstore` is an expected failure.

## Cost

None.
