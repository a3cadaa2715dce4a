# A repeated `recover --source` reported a fork

## Found by

A model that tested the recovery.

## Symptom

After two lost reshares of one key, each repetition exited with 1.

## Cause

The receipt names the latest reshare. After the recovery, the listing also has the superseded ones.

## Fix

An accepted reshare covers the earlier generations of its key.

## Test

The case "earlier reshare" of `TestOnlyARepetitionSucceedsOnAServingReferee` in `internal/tools/cli`.

## Cost

While the receipt is valid, a later fork that loses only such a generation counts as accepted.
