# Operators ignored a recovery after one with a fast clock

## Found by

A model that tested the restore.

## Symptom

The second recovery succeeded, but all operators refused its ledger, and nothing signed.

## Cause

Operators follow only a higher restart term, and the command took the term from its clock.

## Fix

The listing reports the highest known term, and the command exceeds it. It refuses a proposal file with a lower one. See [recovery-branches](../recovery-branches.md).

## Test

`TestOperatorsFollowARecoveryAfterOneWithAFastClock` in `internal/replica/referee/inventory`.

The script's port runs `key reconcile --accept-loss` before it creates keys again, and still shows the bug at 36c4681.

## Cost

`ListMissingKeysResponse` gains `latest_restart_term`. The command and the replicas must run this release.
