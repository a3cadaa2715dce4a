# A replacement with a short timeout sent nothing during an outage

## Found by

A model that tested the clients on real processes.

## Symptom

During an outage of the witnesses, `spending-key enroll --timeout 5s` exited with status 3, which the runbook says is in effect when signing resumes. It had signed nothing, and the leaked key signed afterwards.

## Cause

The command waited 3 s for a certified read, and the SDK 2 s more, whatever the timeout was.

## Fix

They wait for at most a quarter and a third of the remaining time. If the timeout still ends before the link is read, the error says that none was submitted.

## Test

`TestReplacementWithAShortTimeoutIsSubmittedDuringAnOutageOrSaysSo` in `internal/replica/apiserver` fails without the fix.

## Cost

None.
