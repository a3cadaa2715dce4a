# A disputed reshare of the last moment was missing from a complete list

## Found by

The simulation of disasters under load.

## Symptom

A client got a disputed reshare or redraw as the replicas lost their disks and the operators their power. The list omitted it, so the tenant was not told to repeat it.

## Cause

Only new keys waited for their members' transcript receipts.

## Fix

From protocol version 5, a disputed reshare waits for t receipts too.

## Test

`TestDisputedReshareOfTheLastMomentIsListed` in `internal/replica/referee/inventory`, which fails without the fix. The simulation requires the listing of every acknowledged reshare.

## Cost

A disputed reshare needs t of its new members to sync, which overlaps with its verification. The latency was not measured.
