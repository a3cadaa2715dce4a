# A first enrollment adopted another tenant's leftover recovery key

## Found by

A model that tested the clients on real processes.

## Symptom

After a trial, `spending.pem.recovery.pub` stayed in the directory. A new `spending.pem` then enrolled the real tenant, and that leftover key silently became permanent, without any private key.

## Cause

The command reuses the files beside the spending key, so that it can be repeated. It did not ask whether the tenant had enrolled.

## Fix

If the tenant has no active or pending recovery key, the command refuses a public key without its private one, and names a private one that it reuses.

## Test

`TestFirstEnrollmentAdoptsNoLeftoverRecoveryKeySilently` in `internal/tools/cli`.

## Cost

To repeat a failed or canceled first enrollment after the private key has been moved away, pass `--recovery-key`.
