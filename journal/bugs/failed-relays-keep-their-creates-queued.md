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

On real processes, 100 tenants sent 150 creates each to every replica for 10 s, and exited. We alternated the builds:

| | another tenant's keys per second before the load | 5 to 8 s after it | queued after 8 s |
|---|---|---|---|
| Without the fix | 39; 38 | 6; 2 | 0, with 23 open sessions; 9,704 |
| With it | 28; 35 | 33; 37 | 0; 0 |

During the load, that tenant got at most two keys in each of these runs, at a load average of 270 to 440 on 32 cores. We did not trace that.

## Cost

One small message per failed request. A retry keeps the request's position only if it arrives within 5 s.
