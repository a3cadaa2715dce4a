# gRPC accepted unknown fields, and decoding errors had no `ErrorDetail`

## Found by

A model that tested the clients.

## Symptom

A binary `CreateKey` with an unknown field created a key. A malformed request got no `ErrorDetail`. `key export --json` printed 75 lines.

## Cause

The binary codec keeps unknown fields, and Connect sends a decoding error without calling the interceptors. `key export` ignored `--json`.

## Fix

An interceptor refuses unknown fields at any depth. The codecs pass it their errors in a reserved field, because Connect wraps the error of a codec in a new one without details. `key export --json` compacts the file.

## Test

`TestUndecodableRequestsAreRefusedWithADetail` and `TestKeyCommandsPrintOneJSONLineAndWarnAboutAnUnreadSpendingKey`.

## Cost

One traversal of each request; not measured. A later release must upgrade the replicas before a client sets a new field. `key export --json` holds the file in memory.
