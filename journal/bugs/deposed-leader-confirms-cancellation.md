# A deposed leader confirmed a cancellation

## Found by

A model that read the code. The test reproduced it.

## Symptom

`spending-key cancel` succeeded with nothing pending, while an enrollment with the [token](late-enrollment-follows-cancel.md) of the current leader could still arrive.

## Cause

The deposed leader voided only its own token. With nothing pending it proposed no record, and it passed the read barrier as a follower.

## Fix

A cancellation that adds no record passes a read barrier. A replica that then does not lead refuses it with `NO_QUORUM`, and the client retries.

## Test

`TestDeposedLeaderGivesNoFinalResponseToACancellation`.

## Cost

One more read barrier for a rejected cancellation.
