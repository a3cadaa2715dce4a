# A host with a slow clock cannot replace the spending key just after a last resort

## Found by

A model that tested the last fixes on real processes.

## Symptom

With a clock that was 240 s slow, `spending-key enroll` failed with "dated before the disaster recovery", with and without approvers. With 120 s it succeeded. 0.5.0 has no such refusal; 5ace86d7 added it.

## Cause

`computeLinkSequence` [ignores](../link-order.md) a `next_policy_epoch` that is over 150 s ahead, and uses the local time, which `checkNewLink` refuses. By reading, the same happens after any other link.

## Fix

None. There was no time for an attempt.

## Test

`TestKnownIssueSlowClockCannotReplaceAKeyAfterALastResort` in `internal/replica/apiserver` is expected to fail. It also checks a lag of 120 s, and the repetition with a correct clock.

## Cost

The tenant must correct the clock, which the error names. By reading, the refusal also ends after the lag minus 150 s.
