# A server without conditional writes takes no backup

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

`referee backup` failed with status 501 on a mock that refuses `If-None-Match`, as Backblaze B2 does.

## Cause

`CreateObject` assumed that such a server ignores the header.

## Fix

One attempt was undone. After that refusal, 5f8d9135 read each name and then wrote it without the header, for two more requests per page. The reproduction passed. But [a late upload then replaced a verified page](late-upload-damages-archive-without-conditional-writes.md), and a recorded backup permits erasures and pruning.

Pages now have [unique names](../object-storage.md#names-without-conditional-writes). Only the plain copy for 0.5.0 is written conditionally, and without the header after status 501. That is safe now, because this release does not depend on the copy.

## Test

`TestServerThatRefusesConditionalWritesTakesABackup` fails without the fix. The script passes.

## Cost

One listing and one small object per page. Until the selection, such a server receives each page three times, and stores it twice.
