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

## An attempt that was undone

6d67febf wrote each page before the selection under its unique name, then as a plain copy for 0.5.0, and then its head. That ended the loss for this release, at twice the storage. A model that tested it with both releases found four bugs that its parent lacks:

| trigger | result | cause |
|---|---|---|
| No fault. The bucket is copied to a directory, which 0.5.0 extends | This release calls the archive truncated, and restores 2 of 12 keys | 0.5.0 appends to the last plain file, and the scan takes the shorter unique one |
| A plain copy is changed, truncated or deleted | The archive verifies and is recorded, but 0.5.0 restores only the entries before that page | The scan reads one file per start |
| This release is killed before its plain copy, and 0.5.0 after a page of the same entries | Every later backup exits with "another process is extending the archive" | The scan takes a file of equal size for the copy, and the completion conflicts with it |
| Two runs are killed, and the first one's unique upload completes late | 0.5.0 finds a permanent gap, also with conditional writes | The next run completes only the last file without a head |

The old bug needs a server that ignores or refuses conditional writes, and ends at the selection. These four need no such server, so the attempt was undone. No repair of it was tried, for lack of time. One would have to verify both sequences of files, and to accept that 0.5.0 extends only the plain one.

`TestBothReleasesExtendAndRestoreABucket` remains from it. With two writers and late listings, it also let `verify-backup` briefly call a shorter archive valid. From reading, that can still occur after the selection: the second writer's head names a shorter page, and only a listing reveals the longer one. The entries are stored, and the next listing finds them.
