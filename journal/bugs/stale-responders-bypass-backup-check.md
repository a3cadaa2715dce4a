# Operators that had been offline let a recovery pass the check for erased secrets

## Found by

A model that tested the recovery.

## Symptom

Eleven of 45 operators missed a recorded backup, and responded first to a recovery from an older copy. Step 3 succeeded without `--accept-erased-secrets`, and a restored key did not sign.

## Cause

The check waited for 11 responses, of which one is honest. An honest operator need not hold the backup record, because erasures did not wait for any operator to store it.

## Fix

The leader proposes erasures only once a [quorum of the pool](../confirmation-quorum.md) has synced the latest backup record, and step 3 needs a quorum of responses. `--accept-responses` and `--accept-erased-secrets` lower that, to no fewer than 11.

Rejected: a check by the leader of the recovery. The signed recovery does not say whether erased secrets were accepted, so that needs a new record format, which version 4 would lack.

## Test

`TestErasureWaitsUntilAQuorumHasStoredTheBackupRecord` in `internal/replica/referee/inventory`, `TestRecoveryNeedsAQuorumOfResponsesOrAnOverride` in `internal/tools/cli`, and `TestSelfRemovalAndRecoveryNeedTwentyOneOperatorsOrAnOverride` in `internal/testbed/e2e`.

## Cost

An erasure starts a second later. It waits while the pool lacks its quorum, and `keyforge status` says so.
