# The administrators' signatures did not cover a recovery's overrides

## Found by

A model that tested the recovery. A model that fixed it found the same for `--intact`.

## Symptom

A quorum signed a recovery, and the administrator who submitted it could add `--accept-erased-secrets`. Likewise, `--accept-loss` with `--intact` skipped the check for lost writes. No signer saw either.

## Cause

Both flags only disabled a check in the command.

## Fix

Each is an element of the signed list of intact replicas, like [`--accept-responses`](../confirmation-quorum.md#the-override), and the description says what it risks. The command refuses a proposal with other overrides than its flags.

The replicas do not repeat the checks, so an administrator who calls `RecoverReplica` with a signed proposal still skips them. That continues from exactly the ledger or the disks that the quorum signed.

## Test

`TestSignaturesOfARecoveryCoverItsOverrides` in `internal/testbed/e2e`.

## Cost

A replica of 36c4681 refuses a recovery with an override, and its CLI does not explain one. So every signer and replica needs this release for it.
