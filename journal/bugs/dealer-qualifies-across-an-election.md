# A cheating dealer qualifies if the leader changes during its judgment

## Found by

Seeds 3915 and 8410 of 10,000 with `--disaster`, at eb18123. A model read the trace of the first.

## Symptom

A replica received valid evidence as a follower, and again 1.1 s later as the leader. It began to close the session 13 ms after that, with the dealer qualified. The ejection was applied 34 ms later.

## Cause

Probably, from the code: `Judge.StartSession` keeps a session's used accusations across terms, while the new leader's `holdCount` starts at 0. Evidence whose allowance was used on a follower then holds nothing back. Whether the seed's lying replica is needed is unknown.

## Fix

Open, and not yet attempted. The judge could count the holds of each session, and pass them to the leader that resumes it.

## Test

`TestSeedsOfKnownIssuesShowTheirViolations`, an expected failure.
