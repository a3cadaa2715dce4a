# A server without conditional writes took no backup

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

`referee backup` failed with status 501 on a mock that refuses `If-None-Match`, as Backblaze B2 does.

## Cause

`CreateObject` assumed that such a server ignores the header.

## Fix

After that refusal, the process reads each name before it writes it without the header. So a second writer usually exits there too.

**Still open:** two writers that both read before either writes replace each other's page. Such a server has no operation that could exclude one of them. Letting readers follow the names and skip overlapping pages was considered, and not built: the chain still ends early if the writer of the surviving page stops.

## Test

`TestCreateWithoutConditionalWritesReplacesNothing` fails without the fix. `TestKnownIssueTwoWritersCreateOneObjectWithoutConditionalWrites` shows the rest.

## Cost

Two more requests per page on such a server.
