# A cancellation succeeded after the enrollment had taken effect

## Found by

A model that tested the clients. Only the name of its report remains, so the bug was reconstructed from that.

## Symptom

`spending-key cancel` exited with 0 although the delay had ended, before or during the command, and the enrolled keys were active.

## Cause

The SDK took the absence of a pending key for its own result.

## Fix

It fails with `ErrConflict` if the tenant has a chain that a delay started, or if the key that it saw pending has become active.

For a tenant without a chain, the status now has `activated_after_delay`. With that set, the SDK succeeds only if the leader confirms that the latest enrollment was discarded, as it does for a [repeated cancellation](repeated-request-is-refused.md). Storing each enrollment's outcome was rejected: replicas of two builds would write different rows.

## Test

`TestCancellationFailsOnceTheEnrollmentIsActive` and `TestCancellationWithoutARecoveryKeyFailsAfterTheDelay`.

## Cost

A script that cancels unconditionally fails after a delayed enrollment.
