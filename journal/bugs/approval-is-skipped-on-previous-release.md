# An approval succeeded without a record if the leader ran 36c4681

## Found by

A model that tested the preceding fixes.

## Symptom

`approve-certificate` exited with 0 and recorded nothing, so adding the certificate suspended signing.

## Cause

The SDK [first submits an approval under the current sequence](used-approval-is-recorded-again.md). A leader of 36c4681 confirms that for any certificate key.

## Fix

The confirmation counts only if the leader issues the same enrollment token before and after it. 36c4681 issues none. Otherwise the SDK records the approval. One token is not enough, because the leader can change during a rolling upgrade.

## Test

`TestApprovalIsRecordedByALeaderOfThePreviousRelease` in `client`.

## Cost

Up to two more round trips. A used approval is recorded again with replicas of 36c4681, or during an election or a cancellation.
