# A cancellation succeeded after the enrollment had taken effect

## Found by

A model that tested the clients. Only the name of its report remains, so the bug was reconstructed from that.

## Symptom

`spending-key cancel` exited with 0 although the delay had ended, before or during the command, and the enrolled keys were active.

## Cause

The SDK took the absence of a pending key for its own result.

## Fix

It fails with `ErrConflict` if the tenant has a chain that a delay started, or if the key that it saw pending has become active. For a tenant without a chain, the status does not show an earlier activation; the command then prints the active key and succeeds.

## Test

`TestCancellationFailsOnceTheEnrollmentIsActive`.

## Cost

A script that cancels unconditionally fails after a delayed enrollment.
