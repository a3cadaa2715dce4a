# `--abandon-lost-chain` was ignored beside approver flags

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

A last resort lost a first enrollment with approvers. Its repetition was refused, and asked for the first spending key or for `--abandon-lost-chain`. The SDK had discarded that key, and the flag changed nothing.

## Cause

`EnrollApprovers` had no way to set `Enrollment.AbandonLostChain`.

## Fix

`EnrollApproversWithOptions` has that option, and the command passes its flag. The refusal says that such an enrollment needs it.

## Test

`TestFirstEnrollmentWithApproversCanAbandonALostChain` in `internal/replica/apiserver`.

## Cost

One more method in the SDK.
