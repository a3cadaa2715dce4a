# Without conditional writes, a late upload replaces a verified page

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

On a mock, an upload stalled, and `referee backup` ended at its timeout. The next run stored a longer page under that name, and the archive verified with 44 entries. Then the first upload completed, and the archive was truncated at 40.

## Cause

A page's name is only its start, and its length depends on the run. On a server that [refuses conditional writes](bucket-without-conditional-writes-takes-no-backup.md), `CreateObject` read and then wrote.

## Fix

That fallback was removed first, which left the bug on a server that silently ignores the header. From protocol version 7 on, a page's name has [its end and its digest](../object-storage.md#names-without-conditional-writes), so neither a late upload nor a second writer replaces it.

Pages from before the selection at first kept only their plain names. They now get the unique name first, then a plain copy for 0.5.0, and then the head. A run that finds a page without its head completes those writes with the same bytes. So a late plain copy usually equals the one that it replaces. If it does not, this release still reads the unique files.

## Test

`TestLateUploadLosesNoEntry` and `TestSecondWriterLosesNoEntry` fail with plain names, before and after the selection. `TestPlainCopiesStayCompleteAfterAnInterruptedWrite` checks what 0.5.0 reads. The script passes.

## Cost

One listing and one small object per page, and until the selection a second upload and twice the storage.

## What remains

On a server without conditional writes, two writers, or a late upload that the next run's listing lacks, can still leave a gap in the plain copies. Only 0.5.0 then restores fewer entries, as it would from its own archive there.

With two writers and late listings, `verify-backup` briefly called a shorter archive valid. From reading: the second writer's head names a shorter page, and only a listing reveals the longer one. The entries are stored, and the next listing finds them.
