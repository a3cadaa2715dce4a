# A new cluster refused its first signature

## Found by

The interoperability test "a generated client creates a key and signs", which does not retry. It failed in 12 of 15 runs on an idle machine, and passed on a loaded one.

## Symptom

For up to a second after the replicas had started, `Sign` answered 503: the leader "has not yet compared its clock". Exports, closing requests and administrators' actions with an expiry got the same refusal.

## Cause

Replicas sent their clock samples only once a second, and a new cluster has a leader sooner. The [check of a signature's expiry](slow-clock-records-expired-request.md) needs the samples of two peers.

## Fix

A replica also sends a sample when its link to another replica opens, which precedes its vote.

**Rejected:** signing without samples in the first three seconds. The test passed, but a slow leader could again record an expired request, and the other requests were still refused.

**Not covered:** replicas of earlier releases send only the periodic samples.

## Test

`TestLeaderSignsBeforeThePeriodicClockSamples` fails without the fix.

## Cost

One message for each new link between replicas. No ledger rule changes.
