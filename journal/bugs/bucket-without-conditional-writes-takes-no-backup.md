# A server without conditional writes takes no backup

This bug is open.

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

`referee backup` failed with status 501 on a mock that refuses `If-None-Match`, as Backblaze B2 does.

## Cause

`CreateObject` assumed that such a server ignores the header.

## Fix

One attempt was undone. After that refusal, 5f8d9135 read each name and then wrote it without the header, for two more requests per page. The reproduction passed. But [a late upload then replaced a verified page](late-upload-damages-archive-without-conditional-writes.md), and a recorded backup permits erasures and pruning. A command that fails at once is the smaller bug.

Letting readers follow the names and skip overlapping pages was considered, and not built: the chain still ends early if the writer of the surviving page stops. The fix left to try is a name that includes the page's end, which needs no conditional write.

## Test

`TestKnownIssueServerThatRefusesConditionalWritesStoresNothing` in `internal/storage/objectstore` is an expected failure. `TestKnownIssueTwoWritersCreateOneObjectWithoutConditionalWrites` shows two writers on a server that ignores the header.
