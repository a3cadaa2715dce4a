# Creates that a follower had failed stayed queued, and started without a caller

## Found by

A model that tested overload on real processes.

## Symptom

A follower with 2,500 relayed creates was cut off from the leader for 1.2 s. Over 1,000 keys were issued after all callers had left, and a new create took 3.6 to 5.1 s. Overload alone did the same: up to 5,831 requests stayed queued after 60 tenants had stopped, and another tenant got 1 to 8 keys a second.

## Cause

A follower fails its relayed requests when it loses its leader or a read barrier. It sent no `KeyCancellation` for them, and the leader cancels them only if the link changes. The follower's retry added a second waiter, and only that one left with the caller.

## Fix

The follower sends the cancellations to the replica that received the requests. If the link loses them, it has changed, which cancels the requests too.

## Test

`TestCreatesThatAFollowerHasFailedLeaveTheLeadersQueue` counts 94 starts without a caller without the fix.

## Cost

One small message per failed request. A retry keeps the request's position only if it arrives within 5 s.
