# A server without conditional writes takes no backup

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

`referee backup` failed with status 501 on a mock that refuses `If-None-Match`, as Backblaze B2 does.

## Cause

`CreateObject` assumed that such a server ignores the header.

## Fix

One attempt was undone. After that refusal, 5f8d9135 read each name and then wrote it without the header, for two more requests per page. The reproduction passed. But [a late upload then replaced a verified page](late-upload-damages-archive-without-conditional-writes.md), and a recorded backup permits erasures and pruning.

A second attempt, with a unique name and a plain copy of each page, was [undone too](late-upload-damages-archive-without-conditional-writes.md#an-attempt-that-was-undone).

From protocol version 7 on, pages have [unique names](../object-storage.md#names-without-conditional-writes), and no write is conditional.

## Test

`TestServerThatRefusesConditionalWritesTakesABackupAfterTheSelection` fails with plain names. The script passes.

## Cost

One listing and one small object per page. Until the selection, such a server takes no backup, as with 0.5.0, which must be able to restore those pages (`TestKnownIssueServerThatRefusesConditionalWritesStoresNothing`).
