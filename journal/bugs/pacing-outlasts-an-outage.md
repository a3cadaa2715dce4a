# Pacing outlasted an outage by minutes

## Found by

Seed 7322 of the simulation, at ebe62324. A model read its log and a trace of the limiter's starts.

## Symptom

90 s after a last resort, about 40 signatures were pending on a healthy cluster. The leader started 7 a second, with a limit of 23 and two or three running. The queue grew to 935 requests, and the last one to complete had waited 47 s. Reshares were rare, so a rotation of the pool stalled.

## Cause

Work that takes longer than its target [starts evenly spaced](../admission-controller.md): each start moves `nextStartTime` by one interval. A flow's only live permit is exempt from that wait, but still added its interval.

Requests that had waited for the recovery set the base to 21 times the target, which made an interval 0.36 s, or 3.7 s for ECDSA. The tenants were suspended, so their requests were refused within milliseconds, and each next one was again its flow's only permit. Within 2 s, `nextStartTime` was 103 s ahead. The lateness was normal 10 s later, but until that time every flow ran one permit at a time.

The first guess was wrong: that the simulated client overloads the leader, because it abandons a request after 5 s without canceling it. Canceling does make the seed pass, by hiding this bug, so the client is unchanged.

## Fix

An interval counts from at most `maxPacingLead` after the start that adds it. So `nextStartTime` is never more than one interval ahead. Starts that wait for their turn are spaced as before.

## Test

`TestPacingEndsSoonAfterTheWorkIsPunctualAgain` runs 1 of 32 permits without the fix. With only this change on 324f5ae0, seed 7322 passes.
