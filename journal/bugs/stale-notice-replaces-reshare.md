# A delayed notice replaced the share of an acknowledged reshare

## Found by

The model that fixed [the same fault for new keys](stale-notice-replaces-share.md), by reasoning. Another one reproduced it in a test.

## Symptom

Three of four members had synced a disputed reshare, and then received notices of other transcripts. After a disaster, their shares of that generation did not yield the key.

## Cause

All transcripts of a reshare have one public key and generation. A member had one pending and one unrecorded row for them, exported one share per generation, and `share combine` could not separate their sharings.

## Fix

From protocol version 5, each transcript has its own pending row, within the limit for new keys. Its digest extends the key of the unrecorded row, and is exported as `transcript_digest`. `share combine` tries each transcript. The outcome, the next reshare or the closing deletes all of these rows, as it did the single one.

Sessions of earlier versions keep their rows and exports, so a rollback is unaffected.

## Test

`TestStaleNoticeKeepsTheShareOfAnAcknowledgedReshare` in `internal/replica/referee/inventory`, which fails without the fix. It also covers a power loss, a rotation and the deletion.

## Cost

Up to 17 pending rows for a disputed reshare instead of two, and one more optional field in an export. With `--key` and invalid shares, `share combine` searches the subsets of each transcript.
