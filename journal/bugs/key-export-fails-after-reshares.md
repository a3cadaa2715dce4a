# `key export` failed after about 495 reshares

## Found by

A model that stressed the API.

## Symptom

The command and `ExportKey` failed with "message size 33554433 is larger than configured max".

## Cause

The file grows by 68 KB per generation, and was one message.

## Fix

`StreamKeyFile` streams the same bytes, one generation at a time. The SDK uses it, and calls `ExportKey` at a replica that lacks it. `ExportKey` remains for other clients, and refuses a file above 48 MiB with a message that names the stream.

`keyforge-verify` refused a file above 128 MiB, which is about 1,980 generations. It now verifies a larger one by generation. That needs the other fields first, as `key export` writes them; a smaller file may still have any order.

## Test

`TestKeyFileAboveTheSizeOfAResponseIsExported`, which fails without the fix, and `TestKeyFileAboveTheSizeLimitIsVerifiedByGeneration`, whose file is padded with spaces. `TestKeyFileIsTheSameInEveryForm` and `TestKeyIsExportedFromReplicasWithoutTheStream` cover compatibility.

## Cost

One new method. The SDK's exports count toward the 16 `bulk` calls, and wait beyond them. If a replica dies in the middle of a file, the SDK tries to resume for a minute before it starts again.
