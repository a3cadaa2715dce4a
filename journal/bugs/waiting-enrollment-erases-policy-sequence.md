# A waiting enrollment erased what another command had saved

## Found by

A model that read the client.

## Symptom

While `spending-key enroll` waited for an offline signature, another command on the host named approvers. The first one then reset `policy_sequence` and `signed_links` in the client's state. The host no longer refused a link that copies earlier approvers.

## Cause

It saved the copy of the chain that it had read before the wait.

## Fix

Under the file's lock, a save keeps the higher `policy_sequence` and the links of both copies.

## Test

`TestWaitingEnrollmentKeepsTheLinksThatAnotherCommandHasSaved` in `internal/replica/apiserver`.

## Cost

None.
