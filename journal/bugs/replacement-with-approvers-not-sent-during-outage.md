# A replacement with approvers sent nothing during an outage of the witnesses

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

With 11 of 31 witnesses down, `spending-key enroll` with `--approver` exited with status 3, as it does without, but had signed nothing. The leaked key and the leaked approver signed when the witnesses returned.

## Cause

With approver flags, the command began with a certified read of its own, and never reached the SDK's replacement. [The earlier fix](leak-runbook-fails-with-approvers-or-outage.md) had changed only the path without those flags.

## Fix

Both paths give up that read after 3 s.

## Test

`TestReplacementWithApproversIsSentDuringAnOutage` in `internal/tools/cli`.

## Cost

During an outage, a host without a credential chain cannot know whether this is the first enrollment. So it refuses a profile of another user that has no `checkpoint_file`, and says so. The command also omits its reminder to destroy the replaced key.
