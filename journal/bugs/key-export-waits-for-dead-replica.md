# `ExportKey` waited a minute for a killed replica

## Found by

A model that tested the fixes of the clients. No release had the bug.

## Symptom

Calls in flight failed at their deadline, although other replicas served the file.

## Cause

The call had become a stream, which is resumed only on its own replica.

## Fix

`ExportKey` tries to resume for 1 s, and then starts again. The timeout grows with each restart, so that a link with long outages still finishes.

## Test

`TestKeyExportFailsOverDuringItsResponse` in `internal/replica/apiserver`.

## Cost

On such a link, the start of a file is sent up to three more times.
