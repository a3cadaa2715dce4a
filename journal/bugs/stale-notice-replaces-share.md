# A delayed notice replaced the share of an acknowledged key

## Found by

The simulation, in a disaster with a power loss of the pool, on a network that reordered messages.

## Symptom

A client received a disputed key after three members had sent their receipts. Only two shares could be exported.

## Cause

A runner drafted a transcript with three dealers, and then one with four. The leader announced both. A member synced the second and sent its receipt. A delayed notice of the first then overwrote that share, because a session had one row for all disputed transcripts. No node lied.

## Fix

From protocol version 5, a member keeps one row per disputed transcript of a new key, up to 16 per session. Further transcripts share one more row, so a replica can neither fill the disk nor keep a member from sending a receipt. Numbering the notices was rejected: a lying replica could send the highest number.

Earlier sessions wait for no receipt and keep one row, because 36c4681 could not delete the others after a rollback.

The transcripts of a reshare have the same public key and generation, and needed [a further fix](stale-notice-replaces-reshare.md).

## Test

`TestStaleNoticeKeepsTheShareOfAnAcknowledgedKey` in `internal/replica/referee/inventory`, which fails without the fix.

## Cost

A range scan instead of up to two reads when a member stores or settles a pending share; not measured. After a disaster, the listing can show the key of a superseded transcript, which no client has received.
