# Followers answered queued creates with `NO_QUORUM`

## Found by

A model that tested a saturated cluster of real processes.

## Symptom

After a burst of 7,000 creates on a healthy cluster, over 3,000 that still waited at a follower got `NO_QUORUM`. The SDK reported an unreachable referee.

## Cause

Shortly before a create's deadline, a follower asks the leader what it waits for. Under load that took longer than the remaining 300 ms, and every error of the question counted as a missing quorum.

## Fix

The question ends early enough for a response. If it fails while the follower knows a leader, the result is `IN_PROGRESS`. The relay already fails waiting requests once the leader is unreachable.

## Test

`TestCreateThatTheLeaderExplainsTooLateReportsNoOutage`. In the reproduction, moved to six other cores, followers returned no `NO_QUORUM`, 5,061 `IN_PROGRESS` and 137 `QUEUED`.

## Cost

In such a burst, most callers at a follower do not learn that their request is queued. For up to one election timeout after the leader's loss, a create can get `IN_PROGRESS` instead of `NO_QUORUM`. A replica that is too busy to respond within the margin still looks unreachable.
