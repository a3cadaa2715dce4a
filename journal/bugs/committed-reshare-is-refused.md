# `key reshare` reported a refusal, although its request was recorded

## Found by

A model that tested the clients.

## Symptom

A recorded reshare waited for its session, the spending key was replaced, and the leader changed. The command exited with status 1 and asked for the new key. The reshare completed nevertheless.

## Cause

The ledger checked a repeated request's approval against the current spending key, before it looked for the recorded one.

## Fix

A recorded request is recognized whatever its approval, so the leader waits for its result. The ledger rejected it before too, so only the reason changes.

## Test

`TestRecordedRedrawIsRecognizedAfterTheReplacementOfItsSpendingKey` in `internal/replica/ledger` fails without the fix. The script that found the bug passes on real processes.

## Cost

None.
