# Creates whose callers have left displaced those whose callers waited

## Found by

A model that tested real processes with 24,000 creates, each of which waited only 10 s.

## Symptom

Almost no caller got its key, and the limit fell to 8.

## Cause

A tenant's queue is served in order of arrival, and holds 4,096 requests however long those take. Once the wait exceeds the callers' timeout, every request that starts has lost its caller, or loses it during its session. Requests also stay queued for 5 s after their callers have left (`abandonedRequestTimeout` in `referee/sessions/request.go`), but removing that alone changes nothing.

In virtual time, with 100 creates a second and a capacity of 23, in seconds 20 to 25:

| | keys that reached their callers |
|---|---|
| Callers wait without a timeout | 113 of 113 |
| Callers wait for 10 s | 0 of 113 |
| The same, without `abandonedRequestTimeout` | 0 of 116 |
| The same, newest first beyond 64 queued requests | At least half |

The limit stayed at 34. The model has no cost per refused or canceled request, so it does not show the fall to 8, whose cause is unconfirmed.

## Fix

- A queued request without a caller is suspended. It keeps its position for a retry, and neither starts nor counts toward the queue's limits.
- The limiter records, per flow, the ages at which requests have lost their callers. It passes over a request that is within two recent durations of such an age, and takes the newest if all are. Signatures had the same queue, and get the same rule.

| rejected | why |
|---|---|
| Send the deadline to the leader | `curl` and a caller that only cancels send none, and the API cuts each call at 25 s however long the SDK retries |
| Newest first once a caller has left | One outage would start it. The oldest requests of a closed loop then time out, which keeps it on, although arrival order would serve all |

## Test

`TestCreatesWithoutACallerDisplaceNoOthers` is the former expected failure, and now requires 90% instead of half. `TestOverloadServesCallersBeforeTheirTimeoutsAndStarvesNone` mixes two timeouts with callers that have none. `TestSuspendedPermitYieldsItsTurnAndKeepsItsPosition` covers the retry.

On real processes with six cores, 1,000 callers of one tenant with a timeout of 3 s got 1,967 keys in 23 s, and 197 without the fix (one run each).

## Cost

The first callers that time out still waste about one duration of their tenant's starts. A request that is passed over waits up to two durations and 1 s longer per distinct timeout, and can miss a timeout that it would just have met. A queued create whose caller leaves no longer gets a key by itself.
