# Creates whose callers have left displace those whose callers wait

**Open.** There was no time for a fix.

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

## Fix to try

Pass the caller's deadline to the leader, and refuse with a retry delay a request whose estimated wait exceeds it. Start a request without a caller only when none with a caller waits. Serving the newest first also works in the model, but starves callers that would wait.

## Test

`TestKnownIssueCreatesWithoutACallerDisplaceTheOthers`.
