# Without conditional writes, a late upload replaces a verified page

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

On a mock, an upload stalled, and `referee backup` ended at its timeout. The next run stored a longer page under that name, and the archive verified with 44 entries. Then the first upload completed, and the archive was truncated at 40.

## Cause

A page's name is only its start, and its length depends on the run. On a server that [refuses conditional writes](bucket-without-conditional-writes-takes-no-backup.md), `CreateObject` read and then wrote.

## Fix

That fallback was removed first, which left the bug on a server that silently ignores the header. From protocol version 7 on, a page's name has [its end and its digest](../object-storage.md#names-without-conditional-writes), so neither a late upload nor a second writer replaces it.

## Test

`TestLateUploadLosesNoEntry` and `TestSecondWriterLosesNoEntry` fail with plain names. The script passes.

## Cost

One listing and one small object per page. Until the selection, pages keep the names and the weakness of 0.5.0, which must be able to restore them (`TestKnownIssueLateUploadReplacesAnObjectWithoutConditionalWrites`).
